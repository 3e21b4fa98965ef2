"""What the clients of one script have sent and received. Times are seconds since its start."""

import math
import time
from dataclasses import dataclass, field
from typing import NamedTuple


class ViolationError(AssertionError):
    """The system has broken the promise that `check` names."""

    def __init__(self, check: str, message: str) -> None:
        super().__init__(f"{check}: {message}")
        self.check = check


class Key(NamedTuple):
    """A batch: the rows that one INSERT wrote to one partition. They are always in one part.

    Key(table) is the table's definition, whose value is a tuple of column names.
    """

    table: str
    partition: int = -1
    batch_id: int = -1

    def __repr__(self) -> str:
        if self.is_definition:
            return f"{self.table}[columns]"
        return f"{self.table}[p={self.partition} id={self.batch_id}]"

    @property
    def is_definition(self) -> bool:
        return self.batch_id < 0


class Batch(NamedTuple):
    row_count: int
    value_sum: int
    is_intact: bool = True

    def __repr__(self) -> str:
        return f"{self.row_count} rows sum={self.value_sum}{'' if self.is_intact else ' CORRUPT'}"


Value = Batch | tuple[str, ...] | None
"""None means that the key is absent."""
State = dict[Key, Value]


@dataclass
class Interval:
    start_time: float
    end_time: float

    def overlaps(self, other: "Interval") -> bool:
        return self.start_time <= other.end_time and other.start_time <= self.end_time

    def format_times(self) -> str:
        return f"{self.start_time:7.3f} to {self.end_time:7.3f}"


@dataclass
class Request(Interval):
    server: str
    statement: str
    error: str | None = None

    def __str__(self) -> str:
        result = self.error[:500] if self.error else "ok"
        return f"{self.format_times()} {self.server}: {self.statement} -> {result}"


@dataclass
class Operation(Interval):
    """A change of the model. It ends at its acknowledgement, or when its outcome has been read."""

    description: str
    changes: State
    # Whether a query sees all of its changes to a table, or none.
    is_atomic: bool = True
    is_repeated: bool = False
    # Whether it only reverts a writer's memory, which explains no change on the reader.
    is_memory_only: bool = False
    # Further values that a key may have before the operation ends.
    intermediate_values: dict[Key, set[Value]] = field(default_factory=dict)

    def __str__(self) -> str:
        return f"{self.format_times()} {'(repeated) ' * self.is_repeated}{self.description}"


@dataclass
class Answer(Interval):
    """The whole content of `table`."""

    server: str
    table: str
    source: str
    state: State
    is_from_writer: bool = False
    has_row_policy: bool = False
    has_definition: bool = True
    ignored_keys: frozenset[Key] = frozenset()

    @property
    def is_table_unknown(self) -> bool:
        return self.has_definition and not self.state

    def covers_key(self, key: Key) -> bool:
        if key.is_definition:
            return self.has_definition
        return key not in self.ignored_keys and (not self.has_row_policy or key.batch_id % 2 == 1)

    def __str__(self) -> str:
        role = "writer" if self.is_from_writer else "follower"
        return f"{self.format_times()} {self.server} ({role}): SELECT FROM {self.source}"


@dataclass
class Disruption(Interval):
    """From the start of a fault until `servers` have recovered. Their statements may fail."""

    servers: frozenset[str]
    # Whether the servers lose their memory or their tables, which interrupts a statement.
    is_crash: bool = False
    may_fail_selects: bool = True
    # No fault has occurred, but the servers may lack some new tables and views.
    is_creation: bool = False


@dataclass
class History:
    requests: list[Request] = field(default_factory=list)
    operations: list[Operation] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    disruptions: list[Disruption] = field(default_factory=list)
    outages: list[Interval] = field(default_factory=list)
    events: list[tuple[float, str]] = field(default_factory=list)
    _origin: float = field(default_factory=time.monotonic)

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def record_event(self, description: str) -> None:
        wall_time = time.time()
        clock = f"{time.strftime('%T', time.gmtime(wall_time))}.{int(wall_time % 1 * 1000):03}"
        self.events.append((self.get_time(), f"{description} ({clock} UTC)"))

    def find_disruptions(
        self, server: str, start_time: float, end_time: float = math.inf
    ) -> list[Disruption]:
        interval = Interval(start_time, end_time)
        return [
            disruption
            for disruption in self.disruptions
            if server in disruption.servers and disruption.overlaps(interval)
        ]

    def has_any_crash(self) -> bool:
        return any(disruption.is_crash for disruption in self.disruptions)

    def has_crashed(self, server: str, start_time: float) -> bool:
        return any(disruption.is_crash for disruption in self.find_disruptions(server, start_time))
