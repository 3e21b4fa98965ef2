"""Checks the reads of one table against its writes.

The writes that were not refused form a chain of versions, of which only the last can be
unacknowledged. Each read must equal one version. Assigning to each read, in order of completion,
the oldest version that fits it finds a valid assignment whenever one exists.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from history.model import Query, QueryKind, Table, compute_answer
from history.records import (
    NO_EFFECT_OUTCOMES,
    Exchange,
    History,
    Hold,
    Outcome,
    Promotion,
    Read,
    StatusSample,
    Write,
)
from history.violations import Promise, Violation


class TableChecker:
    def __init__(
        self, history: History, table: Table, writes: Sequence[Write], reads: Sequence[Read]
    ) -> None:
        self._history = history
        self._table = table
        self._refused_writes = [write for write in writes if write.is_refused]
        self._writes = [write for write in writes if not write.is_refused]
        self._reads = sorted(reads, key=lambda read: read.exchange.ended_at)
        self._states = list(
            itertools.accumulate(
                self._writes, lambda state, write: write.apply_to(state), initial={}
            )
        )
        self._start_times = [write.attempts[0].started_at for write in self._writes]
        self._acknowledgement_times = [
            write.attempts[-1].ended_at for write in self._writes if write.is_acknowledged
        ]
        self._promotions = [entry for entry in history.promotions if entry.covers(table)]
        # By member, its valid reads with their versions, in order of completion.
        self._observations: dict[str, list[tuple[Read, int]]] = defaultdict(list)
        # By member, (completion time, newest version that it has shown by then).
        self._shown_versions: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, 0)])

    def find_violations(self) -> Iterator[Violation]:
        for read in self._reads:
            yield from self._check_read(read)
        yield from self._check_effective_writes()
        yield from self._check_refusals()
        if self._history.has_full_read:
            yield from self._check_final_reads()
        if self._writes and not self._writes[-1].is_acknowledged:
            yield from self._check_unacknowledged_write(self._writes[-1])

    def _find_version(self, read: Read, first: int, last: int) -> int | None:
        for version in range(first, last + 1):
            if compute_answer(self._states[version], read.query) == read.answer:
                return version
        return None

    def _find_durable_version(self, read: Read) -> int:
        """Returns the newest version that the member had acknowledged, or got by a promotion."""
        member, started_at = read.exchange.member, read.exchange.started_at
        version = bisect.bisect_left(self._acknowledgement_times, started_at)
        if read.is_final:
            return version
        while version and self._writes[version - 1].member != member:
            version -= 1
        for promotion in self._promotions:
            if promotion.new_writer == member and promotion.ended_at < started_at:
                version = max(version, self._find_promoted_version(promotion))
        return version

    def _find_promoted_version(self, promotion: Promotion) -> int:
        """Returns the newest acknowledged version that cannot have committed after `promotion`."""
        after_promotion = math.nextafter(promotion.ended_at, math.inf)
        version = bisect.bisect_left(self._acknowledgement_times, after_promotion)
        if version < len(self._acknowledgement_times):
            acknowledged_at = self._acknowledgement_times[version]
            later_writers = self._list_possible_writers(after_promotion, acknowledged_at)
            version += self._writes[version].member not in later_writers
        return version

    def _list_possible_writers(self, started_at: float, ended_at: float) -> set[str]:
        """Returns the members that can have been the table's writer within the interval."""
        members = {self._table.origin}
        for promotion in self._promotions:
            if promotion.ended_at < started_at:
                members.clear()
            if promotion.started_at < ended_at:
                members.add(promotion.new_writer)
        return members

    def _check_refusals(self) -> Iterator[Violation]:
        for write in self._refused_writes + self._writes:
            attempt = write.attempts[-1]
            if attempt.outcome == Outcome.NOT_WRITER:
                members = self._list_possible_writers(attempt.started_at, attempt.ended_at)
                if members == {write.member}:
                    yield Violation(Promise.HANDOVER, f"the table's writer refused {write}")

    def _check_read(self, read: Read) -> Iterator[Violation]:
        exchange = read.exchange
        durable_version = max(read.min_version, self._find_durable_version(read))
        shown = self._shown_versions[exchange.member]
        shown_version = shown[bisect.bisect_left(shown, (exchange.started_at, 0)) - 1][1]
        sent_version = bisect.bisect_left(self._start_times, exchange.ended_at)

        version = self._find_version(read, max(durable_version, shown_version), sent_version)
        if version is not None:
            self._observations[exchange.member].append((read, version))
            shown.append((exchange.ended_at, max(version, shown[-1][1])))
            return

        if self._find_version(read, durable_version, sent_version) is not None:
            promise = Promise.MONOTONIC_READS
        elif self._find_version(read, 0, sent_version) is not None:
            promise = Promise.DURABILITY
        elif self._shows_refused_write(read):
            promise = Promise.REFUSED_WRITE_HAS_NO_EFFECT
        else:
            promise = Promise.ATOMICITY
        expected_answer = compute_answer(self._states[sent_version], read.query)
        yield Violation(
            promise,
            f"{read} fits no allowed version: {durable_version=}, {shown_version=}, "
            f"{sent_version=}, oldest_fitting_version={self._find_version(read, 0, sent_version)}, "
            f"{expected_answer=}",
        )

    def _shows_refused_write(self, read: Read) -> bool:
        return any(
            compute_answer(write.apply_to(state), read.query) == read.answer
            for write in self._refused_writes
            for state in self._states
        )

    def _get_all_observations(self) -> list[tuple[Read, int]]:
        return list(itertools.chain.from_iterable(self._observations.values()))

    def _check_final_reads(self) -> Iterator[Violation]:
        """Requires of each replica the newest version that anyone has shown, read in full."""
        final_version = max((version for _, version in self._get_all_observations()), default=0)
        state = self._states[final_version]
        required_queries = [Query(QueryKind.PARTS)] + [
            Query(QueryKind.BYTES, name, path) for name, part in state.items() for path in part
        ]
        final_reads = [read for read in self._reads if read.is_final]
        for member in self._history.replicas[self._table.origin]:
            answers = {
                read.query: read.answer for read in final_reads if read.exchange.member == member
            }
            for query in required_queries:
                if query not in answers or answers[query] != compute_answer(state, query):
                    yield Violation(
                        Promise.COLD_RESTART,
                        f"{member=} does not serve {final_version=} of {self._table}: {query}, "
                        f"answer={answers.get(query, 'none was received')}",
                    )
                    break

    def _check_unacknowledged_write(self, write: Write) -> Iterator[Violation]:
        showing_reads = [
            read for read, version in self._get_all_observations() if version == len(self._writes)
        ]
        if not showing_reads:
            return
        fence_time = self._find_fence_time(write)
        for read, _ in self._observations[write.member]:
            if (
                read.exchange.started_at > fence_time
                and compute_answer(self._states[-1], read.query) != read.answer
            ):
                yield Violation(
                    Promise.FENCING,
                    f"{write} is shown by {showing_reads[0]}, but in a later epoch not by {read}",
                )
                return

    def _find_fence_time(self, write: Write) -> float:
        """Returns a time by which the writer was live in a later epoch than every attempt's."""
        attempts = (entry for entry in write.attempts if entry.outcome not in NO_EFFECT_OUTCOMES)
        return max(self._find_next_epoch_time(attempt) for attempt in attempts)

    def _find_next_epoch_time(self, attempt: Exchange) -> float:
        if attempt.outcome == Outcome.TIMED_OUT or not attempt.process:
            return math.inf
        first_sample: StatusSample | None = None
        for sample in self._history.status_samples:
            exchange = sample.exchange
            is_relevant = sample.state and exchange.process and exchange.member == attempt.member
            if not is_relevant or exchange.started_at < attempt.ended_at:
                continue
            if exchange.process != attempt.process:
                if sample.state == "live":
                    return exchange.ended_at
            elif first_sample is None:
                first_sample = sample
            elif (
                sample.state == "live"
                and exchange.started_at > first_sample.exchange.ended_at
                and (first_sample.state, first_sample.epoch) != ("live", sample.epoch)
            ):
                return exchange.ended_at
        return math.inf

    def _check_effective_writes(self) -> Iterator[Violation]:
        shown_versions = {version for _, version in self._get_all_observations()}
        for version, write in enumerate(self._writes, start=1):
            has_taken_effect = write.is_acknowledged or version in shown_versions
            if not has_taken_effect or self._states[version] == self._states[version - 1]:
                continue
            if any(is_held_write(write, hold) for hold in self._history.holds):
                yield Violation(Promise.LATE_WRITE_IS_VOID, f"{write} took effect")
            interval = (write.attempts[0].started_at, write.attempts[-1].ended_at)
            if write.member not in self._list_possible_writers(*interval):
                yield Violation(Promise.HANDOVER, f"{write} took effect: {self._promotions}")


def is_held_write(write: Write, hold: Hold) -> bool:
    """Returns whether each head write that can contain `write` was applied after its lease.

    The held head write has the writes that were queued when the hold began. Those in the previous
    head write are acknowledged, so an unknown outcome identifies a held one.
    """
    first, last = write.attempts[0], write.attempts[-1]
    if write.member != hold.member or last.outcome == Outcome.TIMED_OUT:
        return False
    is_in_hold = hold.started_at < last.ended_at < hold.ended_at
    return is_in_hold and (first.started_at > hold.started_at or not write.is_acknowledged)
