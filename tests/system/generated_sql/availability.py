"""Checks when statements fail, and how long they wait in an outage."""

import re
from collections.abc import Iterator
from enum import StrEnum, auto

from generated_sql.history import History, Interval, Request, ViolationError

MAX_OUTAGE_WAIT_SECONDS = 10
# Concurrent statements get these on a local disk too, without any fault.
_CONFLICT_ERRORS = re.compile(
    "Cancelled (mutating|merging) parts|unapplied patch parts|shadow/increment.txt is empty"
)
# A table pattern gets it instead of duplicate rows while a materialized view is exchanged.
_GUARD_ERROR = "matches a temporary copy of a materialized view"
# The mount cannot abandon the commit of these, or of most statements in a local database.
_UNABANDONABLE_PATTERN = re.compile(r"ATTACH |.*\blocal\.g\d+")
# It revokes an INSERT there, unless a table of its group matches _IRREVOCABLE_TABLE_PATTERN.
_LOCAL_INSERT_PATTERN = re.compile(r"INSERT INTO (local\.g\d+_)")
_IRREVOCABLE_TABLE_PATTERN = re.compile(r"deduplication_window|ENGINE = (\w*Log|Set|Join)\b")
# Nor of these, if their table is local.
_RELOADING_PATTERN = re.compile(r"CREATE OR REPLACE TABLE (\S+) |ALTER TABLE (\S+) \w+ COLUMN ")
_LOCAL_TABLE_PATTERN = re.compile(r"CREATE TABLE (\S+) .* = '(?:default|encrypted_local)'")
# These change ClickHouse's memory before their first call, in a way that no reload repairs.
_UNREFUSABLE_PATTERN = re.compile(r"DROP DATABASE |DETACH .* PERMANENTLY")
_DATA_STATEMENT_PATTERN = re.compile(
    r"INSERT |OPTIMIZE |UPDATE |DELETE |ALTER TABLE \S+ (UPDATE|DELETE|[A-Z]+ PART(ITION)?) "
)
_GROUP_PATTERN = re.compile(r"(?<![a-z])g\d+")


class OutageWait(StrEnum):
    # ClickHouse could not undo it after an error.
    UNREFUSABLE = auto()
    # It may need a lock that such a statement holds.
    QUEUED = auto()
    UNEXPLAINED = auto()


def check_errors(history: History) -> None:
    """A statement may fail only on a server that a fault has disrupted."""
    for request in history.requests:
        if not request.error or _CONFLICT_ERRORS.search(request.error):
            continue
        disruptions = history.find_disruptions(request.server, request.start_time, request.end_time)
        if request.statement.startswith("SELECT") and _GUARD_ERROR not in request.error:
            disruptions = [each for each in disruptions if each.may_fail_selects]
        if not disruptions:
            raise ViolationError("unexpected_error", f"no fault explains\n{request}")


def _may_wait(history: History, request: Request, outage: Interval) -> bool:
    """Whether it cannot be refused, or may have sent a commit that cannot be abandoned."""
    statement = request.statement
    if _UNREFUSABLE_PATTERN.match(statement):
        return True
    if request.start_time >= outage.start_time or statement.startswith("SELECT"):
        return False
    if insert := _LOCAL_INSERT_PATTERN.match(statement):
        return any(
            _IRREVOCABLE_TABLE_PATTERN.search(other.statement)
            # Its mutation continues in the background, and commits under the parts lock.
            or (other.error and "Code: 341." in other.error)
            for other in history.requests
            if insert[1] in other.statement
        )
    if reloading := _RELOADING_PATTERN.match(statement):
        matches = (_LOCAL_TABLE_PATTERN.match(other.statement) for other in history.requests)
        if any(match[1] in reloading.groups() for match in matches if match):
            return True
    return bool(_UNABANDONABLE_PATTERN.match(statement))


def _may_share_lock(blocker: Request, request: Request) -> bool:
    """A statement on rows or parts locks only tables of its group. Others can lock a database."""
    if blocker.server != request.server:
        return False
    groups = [set(_GROUP_PATTERN.findall(each.statement)) for each in (blocker, request)]
    return not _DATA_STATEMENT_PATTERN.match(blocker.statement) or bool(groups[0] & groups[1])


def classify_outage_waits(history: History) -> Iterator[tuple[OutageWait, Request]]:
    """Yields each statement that waited over MAX_OUTAGE_WAIT_SECONDS in an outage."""
    for outage in history.outages:
        slow_requests = [
            request
            for request in history.requests
            if min(request.end_time, outage.end_time) - max(request.start_time, outage.start_time)
            > MAX_OUTAGE_WAIT_SECONDS
        ]
        blockers = [request for request in slow_requests if _may_wait(history, request, outage)]
        for request in slow_requests:
            if request in blockers:
                yield OutageWait.UNREFUSABLE, request
            elif any(_may_share_lock(blocker, request) for blocker in blockers):
                yield OutageWait.QUEUED, request
            else:
                yield OutageWait.UNEXPLAINED, request


def check_outage_waits(history: History) -> None:
    if requests := [
        str(request)
        for kind, request in classify_outage_waits(history)
        if kind is OutageWait.UNEXPLAINED
    ]:
        summary = f"{len(requests)} statements waited over {MAX_OUTAGE_WAIT_SECONDS} s in an outage"
        raise ViolationError("outage_wait", "\n".join([summary, *requests[:6]]))
