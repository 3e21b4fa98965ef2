"""What clients sent and received, and which faults were injected. Times are on one clock."""

import dataclasses
import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

from history.model import Answer, Part, Query, Table, TableState


class Outcome(StrEnum):
    OK = "ok"
    REFUSED = "refused"  # The reply says, or a refused connection shows, that nothing took effect.
    UNKNOWN = "unknown"  # The process gave up or died; a write may have taken effect.
    TIMED_OUT = "timed_out"  # The client gave up; the process may still execute the request.
    UNEXPECTED = "unexpected"  # A reply that the API does not allow for a valid request.


@dataclass(frozen=True)
class Exchange:
    """One request and its reply. `process` tells apart the processes that serve one `member`."""

    member: str
    process: str
    started_at: float
    ended_at: float
    outcome: Outcome
    detail: str = ""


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
    def is_acknowledged(self) -> bool:
        return self.attempts[-1].outcome == Outcome.OK

    @property
    def is_refused(self) -> bool:
        return all(attempt.outcome == Outcome.REFUSED for attempt in self.attempts)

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
    exchange: Exchange
    state: str
    epoch: int


@dataclass(frozen=True)
class Fault:
    name: str
    started_at: float
    ended_at: float
    has_fired: bool
    # Every head write that this member sent during the fault was held until its lease had lapsed.
    held_member: str | None = None


@dataclass
class History:
    # By origin, the members that must hold its tables: itself and its followers.
    replicas: Mapping[str, tuple[str, ...]]
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    status_samples: list[StatusSample] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    # Times at which the last active fault ended. No fault follows until every member has recovered.
    recovery_start_times: list[float] = field(default_factory=list)
    # Descriptions of the processes that exited although nothing stopped them.
    unexpected_exits: list[str] = field(default_factory=list)
    blob_delete_request_count: int = 0

    def get_members(self) -> list[str]:
        return sorted({member for members in self.replicas.values() for member in members})

    def save(self, path: Path) -> None:
        """Write one JSON line per record, as evidence for a violation."""
        with path.open("w") as output:
            for record in (*self.faults, *self.writes, *self.reads, *self.status_samples):
                fields = {"type": type(record).__name__, **dataclasses.asdict(record)}
                print(json.dumps(fields), file=output)
