"""Checks when statements fail, and how long they wait in an outage."""

import re

from generated_sql.history import History, Interval, Request, ViolationError

MAX_OUTAGE_WAIT_SECONDS = 10
# Concurrent statements get these on a local disk too, without any fault.
_CONFLICT_ERRORS = re.compile(
    "Cancelled (mutating|merging) parts|unapplied patch parts|shadow/increment.txt is empty"
)
# These change ClickHouse's memory before their first call, so the mount cannot refuse them.
_DROP_PATTERN = re.compile(r"DROP (TABLE|VIEW|DICTIONARY|DATABASE) |DETACH .* PERMANENTLY")
_SET_TABLE_PATTERN = re.compile(r"CREATE [A-Z ]+ (\S+) .*ENGINE = (?:Set|Join)\b")


def check_errors(history: History) -> None:
    """A statement may fail only on a server that a fault has disrupted."""
    for request in history.requests:
        if not request.error or _CONFLICT_ERRORS.search(request.error):
            continue
        if not history.find_disruptions(request.server, request.start_time, request.end_time):
            raise ViolationError("unexpected_error", f"no fault explains\n{request}")


def _may_wait(history: History, request: Request, outage: Interval) -> bool:
    """Whether it may have sent its commit before the outage, or cannot be refused."""
    statement = request.statement
    matches = (_SET_TABLE_PATTERN.match(other.statement) for other in history.requests)
    return (
        (request.start_time < outage.start_time and not statement.startswith("SELECT"))
        or bool(_DROP_PATTERN.match(statement))
        or (
            statement.startswith(("INSERT", "TRUNCATE"))
            and any(match[1] in statement.split() for match in matches if match)
        )
    )


def check_outage_waits(history: History) -> None:
    for outage in history.outages:
        slow_requests = [
            request
            for request in history.requests
            if min(request.end_time, outage.end_time) - max(request.start_time, outage.start_time)
            > MAX_OUTAGE_WAIT_SECONDS
        ]
        # A waiting statement holds a lock that others on its server may need.
        locked_servers = {
            request.server for request in slow_requests if _may_wait(history, request, outage)
        }
        blocked_requests = [
            str(request) for request in slow_requests if request.server not in locked_servers
        ]
        if blocked_requests:
            summary = (
                f"{len(blocked_requests)} statements waited over {MAX_OUTAGE_WAIT_SECONDS} s"
                f" in the outage from {outage.format_times()}"
            )
            raise ViolationError("outage_wait", "\n".join([summary, *blocked_requests[:6]]))
