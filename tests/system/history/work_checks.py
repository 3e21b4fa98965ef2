"""Checks that the pool's own work is bounded by its clients' requests and its faults."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from history.mutation_races import ADDED_PATHS
from history.records import Exchange, History, WorkSample
from history.violations import Promise, Violation

GRACE_WINDOW_SECONDS = 1
# Between two samples there are at most three faults, and each can leave a follower behind once.
MAX_RESYNCHRONIZATION_COUNT_PER_SOURCE = 3


def check_bounded_work(history: History) -> Iterator[Violation]:
    for name, count, limit in list_work_counts(history):
        if count > limit:
            yield Violation(Promise.BOUNDED_WORK, f"{name}: {count=}, {limit=:.0f}")


def list_work_counts(history: History) -> Iterator[tuple[str, int, float]]:
    """Yields (name, count, limit) for each interval between two work samples."""
    for first, last in itertools.pairwise(history.work_samples):
        yield from _count_resynchronizations(history, first, last)
        if not any(first.time <= fault.started_at < last.time for fault in history.faults):
            yield from _count_fault_free_work(history, first, last)


def _count_resynchronizations(
    history: History, first: WorkSample, last: WorkSample
) -> Iterator[tuple[str, int, float]]:
    sources: dict[str, set[str]] = defaultdict(set)
    for sample in history.status_samples:
        if first.time <= sample.exchange.ended_at <= last.time:
            sources[sample.exchange.process].update(sample.peer_connections)
    for process, total_count in last.resynchronization_counts.items():
        count = total_count - first.resynchronization_counts.get(process, 0)
        limit = MAX_RESYNCHRONIZATION_COUNT_PER_SOURCE * len(sources[process])
        yield f"resynchronizations of {process=} before time={last.time:.1f}", count, limit


def _count_fault_free_work(
    history: History, first: WorkSample, last: WorkSample
) -> Iterator[tuple[str, int, float]]:
    def count_exchanges(exchanges: Iterable[Exchange]) -> int:
        return sum(first.time <= exchange.ended_at <= last.time for exchange in exchanges)

    seconds, member_count = last.time - first.time, len(history.get_members())
    round_count = last.generation - first.generation
    # The first sample can be a generation old, and the last can fall just after an advance.
    yield "rounds", round_count, seconds / GRACE_WINDOW_SECONDS + 2

    read_count = count_exchanges(read.exchange for read in history.reads)
    race_count = count_exchanges(race.exchange for race in history.mutation_races)
    write_count = count_exchanges(write.attempts[-1] for write in history.writes)
    write_count += race_count * (len(ADDED_PATHS) + 2)
    # A write has a pack and a head write, which may be hedged. Each second, a member commits its
    # relinks, moves to the next generation, and may write a segment and a checkpoint.
    put_limit = 4 * write_count + 4 * member_count * seconds + 20 * round_count
    yield "puts", last.put_count - first.put_count, put_limit

    # A round or fsck reads each head, a few log objects of each member, and at most each manifest.
    scan_count = round_count + last.fsck_count - first.fsck_count
    get_limit = (
        2 * read_count
        + 4 * write_count
        + 2 * member_count * seconds
        + scan_count * 10 * member_count
        + (last.fsck_count - first.fsck_count + 1) * 2 * last.part_count
    )
    yield "gets", last.get_count - first.get_count, get_limit
