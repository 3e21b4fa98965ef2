"""Checks when statements fail, and how long they wait in an outage."""

import re

from generated_sql.history import History, ViolationError

MAX_OUTAGE_WAIT_SECONDS = 10
# Concurrent statements get these on a local disk too, without any fault.
_CONFLICT_ERRORS = re.compile(
    "Cancelled (mutating|merging) parts|unapplied patch parts|shadow/increment.txt is empty"
)


def check_errors(history: History) -> None:
    """A statement may fail only on a server that a fault has disrupted."""
    for request in history.requests:
        if not request.error or _CONFLICT_ERRORS.search(request.error):
            continue
        if not history.find_disruptions(request.server, request.start_time, request.end_time):
            raise ViolationError("unexpected_error", f"no fault explains\n{request}")


def check_outage_waits(history: History) -> None:
    for outage in history.outages:
        blocked_requests = [
            str(request)
            for request in history.requests
            if min(request.end_time, outage.end_time) - max(request.start_time, outage.start_time)
            > MAX_OUTAGE_WAIT_SECONDS
        ]
        if blocked_requests:
            summary = (
                f"{len(blocked_requests)} statements waited over {MAX_OUTAGE_WAIT_SECONDS} s"
                f" in the outage from {outage.format_times()}"
            )
            raise ViolationError("outage_wait", "\n".join([summary, *blocked_requests[:6]]))
