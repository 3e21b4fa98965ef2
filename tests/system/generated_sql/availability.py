"""Checks when statements fail, and how long they wait in an outage."""

import re
from collections.abc import Iterator
from enum import StrEnum, auto

from generated_sql.history import Disruption, History, Interval, Request, ViolationError

MAX_OUTAGE_WAIT_SECONDS = 10
# Concurrent statements get these on a local disk too, without any fault.
_CONFLICT_ERRORS = re.compile(
    "Cancelled (mutating|merging) parts|unapplied patch parts|shadow/increment.txt is empty"
)
# The embedded build reports a failed read as CANNOT_READ_ALL_DATA.
_TRANSIENT_ERRORS = re.compile(
    "temporarily unavailable|Connection timed out|Too many open files|QUERY_WAS_CANCELLED"
    "|PART_IS_TEMPORARILY_LOCKED|retry the query|CANNOT_READ_ALL_DATA"
)
# The open bug journal/bugs/reload_gives_permanent_errors.md.
_RELOAD_ERRORS = re.compile("READ_ONLY|Read-only file system|VIOLATED_CONSTRAINT|UNKNOWN_TABLE")
# A query of any other absent table or view has an answer in the history.
_ABSENT_VIEW_ERROR = "Unknown table function"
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
_DATABASE_PATTERN = re.compile(r"\w+(?=\.g\d+_)|(?<=DATABASE )\w+|(?<=merge\(')\w+")


class OutageWait(StrEnum):
    # ClickHouse could not undo it after an error.
    UNREFUSABLE = auto()
    # It may need a lock that such a statement holds.
    QUEUED = auto()
    UNEXPLAINED = auto()


def _explains_error(disruption: Disruption, statement: str, error: str) -> bool:
    if disruption.is_creation:
        return _ABSENT_VIEW_ERROR in error
    if _GUARD_ERROR in error:
        return True
    if statement.startswith("SELECT") and not disruption.may_fail_selects:
        return False
    return disruption.is_crash or bool(
        _TRANSIENT_ERRORS.search(error) or _RELOAD_ERRORS.search(error)
    )


def check_errors(history: History) -> None:
    """A statement may fail only in a fault of its server, and without a crash only transiently."""
    for request in history.requests:
        if not request.error or _CONFLICT_ERRORS.search(request.error):
            continue
        disruptions = history.find_disruptions(request.server, request.start_time, request.end_time)
        if not any(_explains_error(each, request.statement, request.error) for each in disruptions):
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
    pattern = _GROUP_PATTERN
    if not _DATA_STATEMENT_PATTERN.match(blocker.statement):
        if "FROM system." in request.statement:
            return True
        pattern = _DATABASE_PATTERN
    return bool({*pattern.findall(blocker.statement)} & {*pattern.findall(request.statement)})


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
