"""Checks a history against every promise."""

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


def measure_recovery_times(history: History, start_time: float) -> dict[str, float]:
    """Returns by member the seconds from `start_time` until it has reported `live`, served a read
    and, if it is an origin, acknowledged a write."""
    statuses = (sample.exchange for sample in history.status_samples if sample.state == "live")
    reads = (read.exchange for read in history.reads)
    writes = (attempt for write in history.writes for attempt in write.attempts)
    live_at, read_at, written_at = (
        _find_first_successes(exchanges, start_time) for exchanges in (statuses, reads, writes)
    )
    return {
        member: max(
            live_at[member],
            read_at[member],
            written_at[member] if member in history.replicas else 0,
        )
        - start_time
        for member in history.get_members()
    }


def _find_first_successes(exchanges: Iterable[Exchange], start_time: float) -> dict[str, float]:
    end_times: dict[str, float] = defaultdict(lambda: math.inf)
    for exchange in exchanges:
        if exchange.started_at >= start_time and exchange.outcome == Outcome.OK:
            end_times[exchange.member] = min(end_times[exchange.member], exchange.ended_at)
    return end_times


def _check_recovery(history: History) -> Iterator[Violation]:
    for start_time in history.recovery_start_times:
        for member, seconds in measure_recovery_times(history, start_time).items():
            if seconds > MAX_RECOVERY_SECONDS:
                yield Violation(
                    Promise.RECOVERY, f"{member=} took {seconds=:.1f} after {start_time=}"
                )


def _check_coverage(history: History) -> Iterator[Violation]:
    for fault in history.faults:
        if not fault.has_fired:
            yield Violation(Promise.COVERAGE, f"{fault} did not fire")
    counts = {
        "fault_count": len(history.faults),
        "blob_delete_request_count": history.blob_delete_request_count,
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
