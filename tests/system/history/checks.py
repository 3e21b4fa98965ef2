"""Checks a history against every promise."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from history.model import Table
from history.records import Exchange, History, Outcome, Read, StatusSample, Write
from history.table_checks import TableChecker
from history.violations import Promise, Violation

MAX_RECOVERY_SECONDS = 30


def find_violations(history: History) -> list[Violation]:
    history.status_samples.sort(key=lambda sample: sample.exchange.started_at)
    return [
        *_check_tables(history),
        *_check_single_writer(history),
        *_check_errors(history),
        *_check_recovery(history),
        *_check_coverage(history),
    ]


def _check_tables(history: History) -> Iterator[Violation]:
    writes: dict[Table, list[Write]] = defaultdict(list)
    reads: dict[Table, list[Read]] = defaultdict(list)
    for write in history.writes:
        writes[write.table].append(write)
    for read in history.reads:
        if read.exchange.outcome == Outcome.OK:
            reads[read.table].append(read)
    for table in {**writes, **reads}:
        checker = TableChecker(history, table, writes[table], reads[table])
        yield from checker.find_violations()
        yield from checker.find_held_write_violations()


def _check_single_writer(history: History) -> Iterator[Violation]:
    # By member and epoch, the live sample that ended first.
    first_samples: dict[str, dict[int, StatusSample]] = defaultdict(dict)
    live_samples = [sample for sample in history.status_samples if sample.state == "live"]
    for sample in sorted(live_samples, key=lambda sample: sample.exchange.ended_at):
        samples_by_epoch = first_samples[sample.exchange.member]
        for other in samples_by_epoch.values():
            is_superseded = (
                other.epoch > sample.epoch and other.exchange.ended_at < sample.exchange.started_at
            )
            is_shared = (
                other.epoch == sample.epoch and other.exchange.process != sample.exchange.process
            )
            if is_superseded or is_shared:
                yield Violation(Promise.SINGLE_WRITER, f"{sample} contradicts {other}")
        samples_by_epoch.setdefault(sample.epoch, sample)


def _check_errors(history: History) -> Iterator[Violation]:
    for write in history.writes:
        if any(attempt.outcome == Outcome.UNEXPECTED for attempt in write.attempts):
            yield Violation(Promise.EXPLICIT_ERRORS, str(write))
    for record in (*history.reads, *history.status_samples):
        if record.exchange.outcome == Outcome.UNEXPECTED:
            yield Violation(Promise.EXPLICIT_ERRORS, str(record))
    for description in history.unexpected_exits:
        yield Violation(Promise.NO_RESTART, description)


def measure_recovery_times(history: History) -> list[tuple[float, str, float]]:
    """Return (start time, member, seconds) for each recovery.

    A member has recovered once it has reported `live`, served a read and, if it is an origin,
    acknowledged a write.
    """
    live_statuses = _index_successes(
        sample.exchange for sample in history.status_samples if sample.state == "live"
    )
    reads = _index_successes(read.exchange for read in history.reads)
    writes = _index_successes(attempt for write in history.writes for attempt in write.attempts)
    recovery_times = []
    for start_time in history.recovery_start_times:
        for member in history.get_members():
            required = [live_statuses, reads] + ([writes] if member in history.replicas else [])
            end_time = max(_find_next_success(index[member], start_time) for index in required)
            recovery_times.append((start_time, member, end_time - start_time))
    return recovery_times


def _index_successes(exchanges: Iterable[Exchange]) -> dict[str, list[Exchange]]:
    index = defaultdict(list)
    for exchange in sorted(exchanges, key=lambda exchange: exchange.started_at):
        if exchange.outcome == Outcome.OK:
            index[exchange.member].append(exchange)
    return index


def _find_next_success(successes: list[Exchange], start_time: float) -> float:
    index = bisect.bisect_left(successes, start_time, key=lambda exchange: exchange.started_at)
    return successes[index].ended_at if index < len(successes) else math.inf


def _check_recovery(history: History) -> Iterator[Violation]:
    for start_time, member, seconds in measure_recovery_times(history):
        if seconds > MAX_RECOVERY_SECONDS:
            yield Violation(Promise.RECOVERY, f"{member=} took {seconds=:.1f} after {start_time=}")


def _check_coverage(history: History) -> Iterator[Violation]:
    for fault in history.faults:
        if not fault.has_fired:
            yield Violation(Promise.COVERAGE, f"{fault} did not fire")
    counts = {
        "fault_count": len(history.faults),
        "deleted_blob_count": history.deleted_blob_count,
        "acknowledged_write_count": sum(write.is_acknowledged for write in history.writes),
        "follower_file_read_count": sum(
            isinstance(read.answer, str) and read.exchange.member != read.table.origin
            for read in history.reads
            if not read.is_final
        ),
    }
    for name, count in counts.items():
        if count == 0:
            yield Violation(Promise.COVERAGE, f"{name}=0")
