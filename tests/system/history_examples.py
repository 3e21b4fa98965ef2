"""A small valid history, and the constructors of its records."""

import dataclasses

from history.model import Answer, Content, Query, QueryKind, Table, compute_digest
from history.records import (
    Exchange,
    Fault,
    History,
    Hold,
    MutationRace,
    Observation,
    Outcome,
    Promotion,
    Read,
    Recovery,
    StatusSample,
    WorkSample,
    Write,
)
from history.violations import Promise

TABLE = Table("writer", "events")
PROMOTED_TABLE = Table("writer", "promoted")
CONTENT = Content(seed=1, size=10)
DIGEST = compute_digest(CONTENT.generate_bytes())
LIST_PARTS = Query(QueryKind.PARTS)
READ_MERGED_FILE = Query(QueryKind.BYTES, "merged", "data")


def make_exchange(
    member: str, time: float, outcome: Outcome = Outcome.OK, process: str = "first"
) -> Exchange:
    return Exchange(member, process, time, time + 0.5, outcome)


def make_insert(part: str, time: float, outcome: Outcome, *removed_parts: str) -> Write:
    attempts = [make_exchange("writer", time, outcome)]
    return Write(TABLE, "insert", {part: {"data": CONTENT}}, removed_parts, attempts)


def make_listing(member: str, time: float, *parts: str, **fields: int) -> Read:
    answer = dict.fromkeys(parts, CONTENT.size)
    return Read(TABLE, LIST_PARTS, make_exchange(member, time), answer, **fields)


def make_file_read(member: str, time: float, answer: Answer, is_final: bool = False) -> Read:
    return Read(TABLE, READ_MERGED_FILE, make_exchange(member, time), answer, is_final=is_final)


def make_failed_read(
    member: str, time: float, outcome: Outcome, has_reply: bool = True, process: str = "first"
) -> Read:
    exchange = dataclasses.replace(
        make_exchange(member, time, outcome, process), has_reply=has_reply
    )
    return Read(TABLE, LIST_PARTS, exchange)


def make_promoted_insert(member: str, part: str, time: float, outcome: Outcome) -> Write:
    attempts = [make_exchange(member, time, outcome)]
    return Write(PROMOTED_TABLE, "insert", {part: {}}, (), attempts)


def make_promoted_listing(member: str, time: float, *parts: str, is_final: bool = False) -> Read:
    exchange, answer = make_exchange(member, time), dict.fromkeys(parts, 0)
    return Read(PROMOTED_TABLE, LIST_PARTS, exchange, answer, is_final=is_final)


def make_refused_summary(time: float, member: str = "indirect", code: str = "unproven") -> Read:
    exchange = dataclasses.replace(make_exchange(member, time, Outcome.REFUSED), detail=f'"{code}"')
    return Read(TABLE, Query(QueryKind.SUMMARY), exchange, min_version=1)


def make_race(
    outcomes: tuple[Outcome, Outcome], added_paths: str | None, drop_outcome: Outcome | None = None
) -> MutationRace:
    """The two mutations add the files "a" and "b". `added_paths` is None for an absent part."""
    final_paths = None if added_paths is None else ("base.bin", *added_paths)
    mutation_outcomes = dict(zip("ab", outcomes, strict=True))
    return MutationRace(make_exchange("writer", 1), mutation_outcomes, drop_outcome, final_paths)


def make_valid_history() -> History:
    """Two inserts, a refused one, a merge, and an insert that a lapse of the lease voids.

    A second table moves to the reader by a promotion.
    """
    members = ("writer", "reader")
    return History(
        replicas={"writer": members},
        writes=[
            make_insert("a", 1, Outcome.OK),
            make_insert("b", 3, Outcome.OK),
            make_insert("refused", 5, Outcome.REFUSED),
            make_insert("merged", 7, Outcome.OK, "a", "b"),
            make_insert("void", 20, Outcome.UNKNOWN),
            make_promoted_insert("writer", "old", 12, Outcome.OK),
            make_promoted_insert("writer", "refused", 14, Outcome.NOT_WRITER),
            make_promoted_insert("reader", "new", 15, Outcome.OK),
        ],
        reads=[
            make_promoted_listing("reader", 12.6),
            make_promoted_listing("writer", 16, "old"),
            *(make_promoted_listing(name, 50, "old", "new", is_final=True) for name in members),
            make_refused_summary(60),
            make_listing("reader", 2),
            make_listing("writer", 4, "a", "b"),
            make_listing("reader", 8, "a"),
            make_listing("reader", 10, "merged"),
            make_file_read("reader", 11, DIGEST),
            make_failed_read("reader", 20, Outcome.UNKNOWN, has_reply=False),
            make_failed_read("writer", 60, Outcome.REFUSED, process="standby"),
            *(make_listing(member, 50, "merged", is_final=True) for member in members),
            *(make_file_read(member, 51, DIGEST, is_final=True) for member in members),
        ],
        status_samples=[
            StatusSample(make_exchange("writer", 1), "live", 1),
            StatusSample(make_exchange("reader", 1), "live", 1, follow_rules=("writer",)),
            StatusSample(make_exchange("writer", 22), "lapsed", 1),
            StatusSample(make_exchange("writer", 30), "live", 2, peer_connections={"reader": True}),
        ],
        faults=[
            Fault("throttle", 0, 0.5, has_fired=True),
            Fault("kill", 19, 21, has_fired=True, unreachable_members=("reader",)),
        ],
        holds=[Hold("writer", 20.2, 21)],
        recoveries=[Recovery(0.5, 4), Recovery(21, 31)],
        promotions=[Promotion("writer", "promo*", "writer", "reader", 11, 13)],
        mutation_races=[
            make_race((Outcome.OK, Outcome.INAPPLICABLE), "a"),
            make_race((Outcome.UNKNOWN, Outcome.UNKNOWN), "b"),
            make_race((Outcome.OK, Outcome.OK), None, Outcome.UNKNOWN),
        ],
        observations=[Observation(Promise.REPAIR.name, "read", "corrupt", "corrupt")],
        work_samples=[WorkSample(30, {"first": 7}), WorkSample(40, {"first": 8}, 10, 100, 100)],
        changed_follow_rules={"reader": ["writer"]},
        damage_interval=(55, 65),
        remaining_byte_count=10,
        orphaned_byte_count=10,
        blob_delete_request_count=1,
        repacked_byte_count=1,
        has_full_read=True,
        remaining_blob_count=0,
    )
