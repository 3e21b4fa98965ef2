"""Checks a history against every promise."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from history.model import QueryKind, Table
from history.mutation_races import check_mutation_race
from history.records import Exchange, Fault, History, Hold, Outcome, Read, StatusSample, Write
from history.table_checks import TableChecker, is_held_write
from history.violations import Promise, Violation
from history.work_checks import check_bounded_work

MAX_RECOVERY_SECONDS = 30


def find_violations(history: History) -> list[Violation]:
    history.status_samples.sort(key=lambda sample: sample.exchange.started_at)
    return [
        *_check_recoveries(history),
        *_check_errors(history),
        *_check_bucket(history),
        *_check_single_writer(history),
        *_check_tables(history),
        *(violation for race in history.mutation_races for violation in check_mutation_race(race)),
        *_check_follow_rules(history),
        *_check_observations(history),
        *check_bounded_work(history),
        *_check_coverage(history),
    ]


def _get_final_rules(history: History) -> dict[str, tuple[str, ...]]:
    live_samples = (sample for sample in history.status_samples if sample.state == "live")
    return {sample.exchange.member: sample.follow_rules for sample in live_samples}


def _check_follow_rules(history: History) -> Iterator[Violation]:
    final_rules = _get_final_rules(history)
    for member, expected_rules in history.changed_follow_rules.items():
        if (rules := sorted(final_rules[member])) != expected_rules:
            yield Violation(Promise.DURABLE_FOLLOW_RULES, f"{member=}, {rules=}, {expected_rules=}")


def _check_observations(history: History) -> Iterator[Violation]:
    for observation in history.observations:
        if observation.actual != observation.expected:
            yield Violation(Promise[observation.promise_name], str(observation))


def _check_tables(history: History) -> Iterator[Violation]:
    writes: dict[Table, list[Write]] = defaultdict(list)
    reads: dict[Table, list[Read]] = defaultdict(list)
    for write in history.writes:
        writes[write.table].append(write)
    for read in history.reads:
        if read.exchange.outcome == Outcome.OK:
            reads[read.table].append(read)
    for table in {**writes, **reads}:
        yield from TableChecker(history, table, writes[table], reads[table]).find_violations()


def _check_single_writer(history: History) -> Iterator[Violation]:
    # By member and epoch, the live sample that ended first.
    first_samples: dict[str, dict[int, StatusSample]] = defaultdict(dict)
    live_samples = [
        sample
        for sample in history.status_samples
        if sample.state == "live" and sample.exchange.process
    ]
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
    # Each fault with the time by which every member had recovered from it.
    disruptions = [(fault, _find_recovery_end(history, fault)) for fault in history.faults]
    damaged_exchanges = _list_reads_of_damaged_source(history)
    for exchange in history.list_exchanges():
        if exchange in damaged_exchanges:
            continue
        if exchange.outcome in (Outcome.OK, Outcome.INAPPLICABLE, Outcome.NOT_WRITER):
            continue
        begun_faults = [entry for entry in disruptions if entry[0].started_at <= exchange.ended_at]
        is_unreachable = any(
            exchange.member in fault.unreachable_members and exchange.started_at <= recovered_at
            for fault, recovered_at in begun_faults
        )
        last_fault_end = max((fault.ended_at for fault, _ in begun_faults), default=math.inf)
        if exchange.outcome == Outcome.UNEXPECTED:
            yield Violation(Promise.EXPLICIT_ERRORS, str(exchange))
        elif not exchange.has_reply:
            if not is_unreachable:
                yield Violation(Promise.EXPLICIT_REPLIES, str(exchange))
        elif exchange.ended_at > last_fault_end + MAX_RECOVERY_SECONDS and not _is_sent_to_standby(
            history, exchange
        ):
            delay = exchange.ended_at - last_fault_end
            yield Violation(Promise.NO_REMEMBERED_ERROR, f"after {delay:.1f} s: {exchange}")
    for description in history.unexpected_exits:
        yield Violation(Promise.NO_RESTART, description)


def _list_reads_of_damaged_source(history: History) -> set[Exchange]:
    """Returns the listings of all tables that got `unproven` while a source's head was corrupt.

    Unless a member follows all tables of min_position's writer, such a listing depends on every
    source, since any can relay the position. No other request may fail.
    """
    started_at, ended_at = history.damage_interval
    writers: dict[Table, set[str]] = defaultdict(set)
    for write in history.writes:
        if write.is_acknowledged:
            writers[write.table].add(write.member)
    final_rules = _get_final_rules(history)

    def needs_relay(read: Read) -> bool:
        member = read.exchange.member
        return not writers[read.table] <= {member, *final_rules.get(member, ())}

    return {
        read.exchange
        for read in history.reads
        if read.query.kind == QueryKind.SUMMARY
        and read.min_version
        and read.exchange.outcome == Outcome.REFUSED
        and '"unproven"' in read.exchange.detail
        and needs_relay(read)
        and read.exchange.ended_at > started_at
        and read.exchange.started_at < ended_at
    }


def _is_sent_to_standby(history: History, exchange: Exchange) -> bool:
    """Returns whether another process of the member was the last to report `live`."""
    samples = history.status_samples
    end = bisect.bisect(samples, exchange.started_at, key=lambda sample: sample.exchange.started_at)
    live_exchanges = (
        samples[i].exchange for i in reversed(range(end)) if samples[i].state == "live"
    )
    last_live = next((live for live in live_exchanges if live.member == exchange.member), exchange)
    return last_live.process != exchange.process


def _find_recovery_end(history: History, fault: Fault) -> float:
    recoveries = (entry for entry in history.recoveries if entry.started_at >= fault.ended_at)
    return min((recovery.ended_at for recovery in recoveries), default=math.inf)


def _check_recoveries(history: History) -> Iterator[Violation]:
    for recovery in history.recoveries:
        if recovery.failed_steps or recovery.ended_at > recovery.started_at + MAX_RECOVERY_SECONDS:
            yield Violation(Promise.RECOVERY, str(recovery))


def _check_bucket(history: History) -> Iterator[Violation]:
    for problem in history.fsck_problems:
        yield Violation(Promise.INTEGRITY, problem)
    if history.remaining_blob_count:
        yield Violation(Promise.RECLAMATION, f"{history.remaining_blob_count=}")
    if history.remaining_byte_count > history.orphaned_byte_count:
        yield Violation(
            Promise.RECLAMATION, f"{history.remaining_byte_count=}, {history.orphaned_byte_count=}"
        )
    if history.remaining_metadata_object_count:
        yield Violation(Promise.RECLAMATION, f"{history.remaining_metadata_object_count=}")


def has_held_insert(history: History, hold: Hold) -> bool:
    """The held head write can also be a renewal, or contain only writes of the gateway, whose 503
    does not say whether a commit was sent."""
    return any(
        write.operation in ("insert", "merge", "mutation")
        and write.attempts[-1].outcome == Outcome.UNKNOWN
        and is_held_write(write, hold)
        for write in history.writes
    )


def _check_coverage(history: History) -> Iterator[Violation]:
    for fault in history.faults:
        if not fault.has_fired:
            yield Violation(Promise.COVERAGE, f"{fault} did not fire")
    if history.holds and not any(has_held_insert(history, hold) for hold in history.holds):
        yield Violation(Promise.COVERAGE, f"none of {history.holds} affected an insert")
    if not history.has_full_read or history.remaining_blob_count is None:
        yield Violation(Promise.COVERAGE, "the run ended before its last phase")
    is_refusal_missing = all(
        write.attempts[-1].outcome != Outcome.NOT_WRITER for write in history.writes
    )
    if history.promotions and is_refusal_missing:
        yield Violation(Promise.COVERAGE, "no former writer refused a write")
    counts = {
        "conflicting_mutation_count": sum(
            Outcome.INAPPLICABLE in race.mutation_outcomes.values()
            for race in history.mutation_races
        ),
        "fault_count": len(history.faults),
        "blob_delete_request_count": history.blob_delete_request_count,
        "repacked_byte_count": history.repacked_byte_count,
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
