"""Client threads that write to, read from and poll every member."""

import random
import time
from collections import deque
from functools import partial

from history.client import RETRY_DELAY_SECONDS, RecordingClient
from history.endpoint import Endpoint
from history.loops import LoopGroup
from history.model import OBJECT_PATH, Query, QueryKind
from history.mutation_races import run_mutation_race
from history.operations import (
    OperationGenerator,
    TableLog,
    generate_api_operation,
    generate_api_probe,
    generate_dead_space_operation,
    generate_gateway_operation,
    generate_gateway_probe,
    generate_relink_operation,
    generate_slow_insert,
)
from history.records import Outcome
from history.topology import RELINKER, is_writer

WRITE_COUNT_PER_TABLE = 150
STATUS_INTERVAL_SECONDS = 0.2
FSCK_INTERVAL_SECONDS = 5
DEAD_SPACE_INTERVAL_SECONDS = 0.4
RACE_INTERVAL_SECONDS = 0.5
FORMER_WRITER_PROBABILITY = 0.05
# Larger files are read in full only by one read in a hundred.
MAX_READ_SIZE = 3_000_000


def start_status_polls(client: RecordingClient, max_interval: float) -> LoopGroup:
    def poll_status(endpoint: Endpoint) -> None:
        client.history.status_samples.append(endpoint.sample_status())
        time.sleep(STATUS_INTERVAL_SECONDS)

    loops = LoopGroup()
    for endpoint in client.endpoints:
        loops.start_loop(partial(poll_status, endpoint), max_interval)
    return loops


class Workload:
    """Each client thread waits `mean_delay` seconds between requests, on average."""

    def __init__(self, client: RecordingClient, mean_delay: float) -> None:
        self._client = client
        self._generator = client.generator
        self._mean_delay = mean_delay
        self._members = client.history.get_members()
        self._writers = [member for member in self._members if is_writer(member)]
        # By origin, the table of each of its latest writes.
        self._recent_logs: dict[str, deque[TableLog]] = {
            origin: deque(maxlen=30) for origin in self._members
        }

    def start(self, loops: LoopGroup, max_interval: float) -> None:
        for member in self._members * 2:
            loops.start_loop(partial(self._read_table, member), max_interval)
        generators: list[OperationGenerator] = [generate_api_operation] * 3
        for origin in self._writers:
            for generate in [*generators, generate_gateway_operation]:
                loops.start_loop(partial(self._write_table, origin, generate, []), max_interval)
        loops.start_loop(partial(self._write_table, self._writers[-1], generate_slow_insert, []))
        loops.start_loop(partial(self._create_dead_space, []))
        if RELINKER in self._members:
            loops.start_loop(partial(self._write_table, RELINKER, generate_relink_operation, []))
        loops.start_loop(self._run_fsck)
        loops.start_loop(self._race_mutations)

    def _wait_after_request(self, is_successful: bool = True) -> None:
        mean_delay = self._mean_delay if is_successful else RETRY_DELAY_SECONDS
        time.sleep(self._generator.uniform(0, 2 * mean_delay))

    def _run_fsck(self) -> None:
        """Finds a deleted blob even if every member that reads it has it in a cache."""
        self._client.run_fsck(self._generator.choice(self._client.endpoints), is_deep=False)
        time.sleep(FSCK_INTERVAL_SECONDS)

    def _race_mutations(self) -> None:
        run_mutation_race(self._client, self._generator.choice(self._writers))
        time.sleep(RACE_INTERVAL_SECONDS)

    def _write_to_former_writer(self, log: TableLog) -> bool:
        """Acts as a client that has missed a promotion. Returns whether the write was refused."""
        promotions = self._client.history.promotions
        members = {entry.old_writer for entry in promotions if entry.covers(log.table)}
        members.discard(log.next_writer)
        if not members or not log.named_parts:
            return True
        log.next_writer = self._generator.choice(sorted(members))
        generate = generate_gateway_probe if log.has_objects() else generate_api_probe
        operation = generate(log, self._generator)
        self._client.write(log, operation)
        return operation.write.is_refused

    def _create_dead_space(self, idle_logs: list[TableLog]) -> None:
        self._write_table(self._writers[0], generate_dead_space_operation, idle_logs)
        time.sleep(DEAD_SPACE_INTERVAL_SECONDS)

    def _create_log(self, origin: str) -> TableLog | None:
        if origin != RELINKER:
            return self._client.create_log(origin)
        used_names = {log.table.name for log in self._client.list_logs(RELINKER)}
        sources = [
            log
            for log in list(self._recent_logs[self._generator.choice(self._writers)])
            if log.state and log.table.name not in used_names and not log.has_objects()
        ]
        return self._client.create_log(origin, sources[-1]) if sources else None

    def _write_table(
        self, origin: str, generate: OperationGenerator, idle_logs: list[TableLog]
    ) -> None:
        """A table is written until it is full, or a write's outcome is left unknown."""
        try:
            log: TableLog | None = idle_logs.pop()
        except IndexError:
            log = self._create_log(origin)
        if log:
            self._recent_logs[origin].append(log)
            log.next_writer = self._client.get_writer(log)
            operation = generate(log, self._generator)
            is_settled = operation is None or self._client.write(log, operation)
            if is_settled and self._generator.random() < FORMER_WRITER_PROBABILITY:
                is_settled = self._write_to_former_writer(log)
            log.step_count += 1
            if is_settled and log.step_count < WRITE_COUNT_PER_TABLE:
                idle_logs.append(log)
        self._wait_after_request()

    def _choose_log(self, member: str) -> TableLog | None:
        """Prefers the tables that are being written, and on a writer its own."""
        origins = [RELINKER] if member == RELINKER else self._writers + [member] * is_writer(member)
        logs = self._recent_logs[self._generator.choice(origins)]
        if self._generator.random() < 0.1:
            return self._generator.choice(self._client.list_logs(member))
        return self._generator.choice(logs) if logs else None

    def _read_table(self, member: str) -> None:
        log = self._choose_log(member)
        if log is None:
            self._wait_after_request()
            return
        query = _generate_query(log, self._generator)
        endpoint = self._client.choose_endpoint(member)
        has_position = (
            log.positions and query.kind != QueryKind.OBJECTS and self._generator.random() < 0.3
        )
        read = self._client.read(
            endpoint,
            log,
            query,
            prefer_gateway=not has_position and self._generator.random() < 0.25,
            position=log.positions[-1] if has_position else (0, None),
        )
        self._wait_after_request(read.exchange.outcome == Outcome.OK)


def _generate_query(log: TableLog, generator: random.Random) -> Query:
    has_parts = bool(log.named_parts)
    weights = {
        QueryKind.SUMMARY: 1,
        QueryKind.PARTS: 10,
        QueryKind.OBJECTS: 3,
        QueryKind.FILES: 2 * (has_parts and not log.has_objects()),
        QueryKind.BYTES: 10 * has_parts,
    }
    (kind,) = generator.choices(list(weights), list(weights.values()))
    if kind not in (QueryKind.FILES, QueryKind.BYTES):
        return Query(kind)
    name, part = generator.choice([*log.named_parts[-5:], *log.state.items()])
    if kind == QueryKind.FILES:
        return Query(kind, name)
    path, content = generator.choice(list(part.items()))
    is_whole = generator.random() < (0.5 if content.size <= MAX_READ_SIZE else 0.01)
    # An object can be replaced by a shorter one, for which the range would be invalid.
    if path == OBJECT_PATH or content.size == 0 or is_whole:
        return Query(kind, name, path)
    offset = generator.randrange(content.size)
    length = generator.randint(1, min(content.size - offset, MAX_READ_SIZE))
    return Query(kind, name, path, offset, length)
