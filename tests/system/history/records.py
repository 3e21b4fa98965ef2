"""What clients sent and received, and which faults were injected. Times are on one clock."""

import gzip
import json
import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from fnmatch import fnmatchcase
from pathlib import Path

from history.model import Answer, Part, Query, Table, TableState


class Outcome(StrEnum):
    OK = "ok"
    REFUSED = "refused"  # The reply says, or a refused connection shows, that nothing took effect.
    INAPPLICABLE = "inapplicable"  # A relink's part or a mutation's base is being replaced.
    NOT_WRITER = "not_writer"  # The reply names another member as the table's writer.
    UNKNOWN = "unknown"  # The process gave up or died; a write may have taken effect.
    TIMED_OUT = "timed_out"  # The client gave up; the process may still execute the request.
    TRUNCATED = "truncated"  # The connection broke in the body of a file.
    UNEXPECTED = "unexpected"  # A reply that the API does not allow for a valid request.


NO_EFFECT_OUTCOMES = (Outcome.REFUSED, Outcome.INAPPLICABLE, Outcome.NOT_WRITER)


@dataclass(frozen=True)
class Exchange:
    """One request and its reply. `process` tells apart the processes that serve one `member`."""

    member: str
    process: str
    started_at: float
    ended_at: float
    outcome: Outcome
    detail: str = ""
    has_reply: bool = True

    def __repr__(self) -> str:
        outcome = self.outcome if self.has_reply else f"{self.outcome} without a reply"
        interval = f"{self.started_at:.3f}..{self.ended_at:.3f}"
        return f"<{self.member} {outcome} {self.detail!r} at {interval} process={self.process}>"


@dataclass
class Write:
    """An atomic change to a table, with every attempt at it.

    A table has one sequential client, which begins a write only after the previous one was
    acknowledged or refused. After any other result the client retries or abandons the table.
    """

    table: Table
    operation: str
    added_parts: Mapping[str, Part] = field(default_factory=dict)
    removed_parts: tuple[str, ...] = ()
    attempts: list[Exchange] = field(default_factory=list)

    @property
    def member(self) -> str:
        """Every attempt goes to the same member, which remembers the idempotency key."""
        return self.attempts[0].member

    @property
    def is_acknowledged(self) -> bool:
        return self.attempts[-1].outcome == Outcome.OK

    @property
    def is_refused(self) -> bool:
        return all(attempt.outcome in NO_EFFECT_OUTCOMES for attempt in self.attempts)

    def apply_to(self, state: TableState) -> TableState:
        kept_parts = {name: part for name, part in state.items() if name not in self.removed_parts}
        return {**kept_parts, **self.added_parts}


@dataclass(frozen=True)
class Read:
    table: Table
    query: Query
    exchange: Exchange
    answer: Answer = None
    # The read passed the position of the table's write with this number, as min_position.
    min_version: int = 0
    # The read was made after the cold restart.
    is_final: bool = False


@dataclass(frozen=True)
class StatusSample:
    """`state` is empty if the request failed."""

    exchange: Exchange
    state: str = ""
    epoch: int = 0
    is_gc_leader: bool = False
    # Each source, and whether its changes arrive over a peer connection.
    peer_connections: Mapping[str, bool] = field(default_factory=dict)
    # The member's calendar time minus the checker's, in seconds.
    clock_offset: float = 0
    follow_rules: tuple[str, ...] = ()


@dataclass(frozen=True)
class Fault:
    name: str
    started_at: float
    ended_at: float
    has_fired: bool
    # The members whose requests may end without a reply, until they have recovered.
    unreachable_members: tuple[str, ...] = ()


@dataclass(frozen=True)
class Hold:
    """Each head write that `member` sent in this interval was applied after its lease."""

    member: str
    started_at: float
    ended_at: float


@dataclass(frozen=True)
class Recovery:
    """The interval from the end of the last active fault until every member passed its probe."""

    started_at: float
    ended_at: float
    # By member, the step of the probe that it had not passed when the probe gave up.
    failed_steps: Mapping[str, str] = field(default_factory=dict)


@dataclass
class Promotion:
    """`new_writer` was asked to write the matching tables that `origin` wrote at first."""

    origin: str
    table_glob: str
    old_writer: str
    new_writer: str
    started_at: float
    ended_at: float = math.inf

    @property
    def has_returned(self) -> bool:
        return self.ended_at < math.inf

    def covers(self, table: Table) -> bool:
        return table.origin == self.origin and fnmatchcase(table.name, self.table_glob)


@dataclass(frozen=True)
class MutationRace:
    """Concurrent mutations of one part. `exchange` listed its files after all had returned."""

    exchange: Exchange
    # By the path of the file that the mutation adds.
    mutation_outcomes: Mapping[str, Outcome]
    # None if no drop ran beside the mutations.
    drop_outcome: Outcome | None
    # None if the part was absent.
    final_paths: tuple[str, ...] | None


@dataclass(frozen=True)
class Observation:
    """An answer in a scenario. Any other than `expected` violates the promise `promise_name`."""

    promise_name: str
    description: str
    expected: object
    actual: object


@dataclass(frozen=True)
class WorkSample:
    """Cumulative counters, at a time when every member was live."""

    time: float
    # By process.
    resynchronization_counts: Mapping[str, int]
    generation: int = 0
    # The store's counts of the members' requests.
    put_count: int = 0
    get_count: int = 0
    fsck_count: int = 0
    # The current number of parts in the largest namespace.
    part_count: int = 0


@dataclass
class History:
    # By origin, the members that must hold its tables: itself and its followers.
    replicas: Mapping[str, tuple[str, ...]]
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    status_samples: list[StatusSample] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    holds: list[Hold] = field(default_factory=list)
    recoveries: list[Recovery] = field(default_factory=list)
    promotions: list[Promotion] = field(default_factory=list)
    mutation_races: list[MutationRace] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    work_samples: list[WorkSample] = field(default_factory=list)
    # From the corruption of a followed member's head until its repair.
    damage_interval: tuple[float, float] = (math.inf, math.inf)
    # By member, the sorted rules of its last change.
    changed_follow_rules: dict[str, list[str]] = field(default_factory=dict)
    # The requests that are no write or read of one table, such as those to fsck.
    maintenance_exchanges: list[Exchange] = field(default_factory=list)
    fsck_count: int = 0
    fsck_problems: list[str] = field(default_factory=list)
    # Descriptions of the processes that exited although nothing stopped them.
    unexpected_exits: list[str] = field(default_factory=list)
    # Lower bounds, because a restart resets the counters.
    blob_delete_request_count: int = 0
    repacked_byte_count: int = 0
    # False if the run ended before the read that follows the cold restart.
    has_full_read: bool = False
    # After everything was dropped and collected. None if the run ended before that.
    remaining_blob_count: int | None = None
    reclamation_round_count: int = 0
    # Before any forced full round: the blob bytes that remained, and those that no ref reached even
    # before the drop, which are late uploads and keys that a listing omitted.
    remaining_byte_count: int = 0
    orphaned_byte_count: int = 0
    # Likewise the index objects, and the log objects beyond one summary per namespace.
    remaining_metadata_object_count: int = 0

    def list_exchanges(self) -> list[Exchange]:
        return [
            *(attempt for write in self.writes for attempt in write.attempts),
            *(read.exchange for read in self.reads),
            *(sample.exchange for sample in self.status_samples),
            *self.maintenance_exchanges,
        ]

    def get_members(self) -> list[str]:
        return sorted({member for members in self.replicas.values() for member in members})

    def save(self, path: Path) -> None:
        """Writes one JSON line per record, compressed, as evidence for a violation."""
        records = (
            *(*self.faults, *self.holds, *self.recoveries, *self.promotions, *self.work_samples),
            *(*self.observations, *self.mutation_races, *self.writes, *self.reads),
            *(*self.status_samples, *self.maintenance_exchanges),
        )
        with gzip.open(path, "wt", compresslevel=3) as output:
            for record in records:
                fields = {"type": type(record).__name__, **vars(record)}
                print(json.dumps(fields, default=vars), file=output)
