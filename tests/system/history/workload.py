"""Client threads that write, read and poll every member, and record each exchange."""

import itertools
import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from harness import map_in_parallel
from history.endpoint import Endpoint
from history.model import OBJECT_PATH, Query, QueryKind, Table
from history.operations import (
    Operation,
    TableLog,
    generate_api_operation,
    generate_gateway_operation,
    generate_relink_operation,
)
from history.records import History, Outcome, Read

RELINKER = "relinker"
WRITE_COUNT_PER_TABLE = 60
RECENT_TABLE_COUNT = 30
STATUS_INTERVAL_SECONDS = 0.2
FAILURE_DELAY_SECONDS = 0.2
CONVERGENCE_TIMEOUT_SECONDS = 30

OperationGenerator = Callable[[TableLog, random.Random], Operation | None]


class Workload:
    """Each client thread waits `mean_delay` seconds between requests, on average."""

    def __init__(
        self, history: History, endpoints: Sequence[Endpoint], seed: int, mean_delay: float
    ) -> None:
        self._history = history
        self._endpoints = endpoints
        self._has_gateway = all(endpoint.s3_client for endpoint in endpoints)
        self._generator = random.Random(seed)
        self._mean_delay = mean_delay
        self._logs: list[TableLog] = []
        self._table_indexes = itertools.count()
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=1024)
        self._clients: list[Future[None]] = []

    def start(self) -> None:
        for endpoint in self._endpoints:
            self._start_client(self._poll_status, endpoint)
        for member in self._history.get_members():
            for _ in range(2):
                self._start_client(self._read_table, member)
        for origin in self._history.replicas:
            generators: list[OperationGenerator] = [generate_api_operation] * 3
            generators += [generate_gateway_operation] * self._has_gateway
            for generate in [generate_relink_operation] if origin == RELINKER else generators:
                self._start_client(self._write_table, origin, generate)

    def stop(self) -> None:
        """Waits for the pending requests, and raises a client's exception."""
        self._is_stopping.set()
        self._executor.shutdown()
        for client in self._clients:
            client.result()

    def _start_client(self, step: Callable[..., None], *arguments: object) -> None:
        generator = random.Random(self._generator.random())

        def repeat_step() -> None:
            while not self._is_stopping.is_set():
                step(*arguments, generator)

        self._clients.append(self._executor.submit(repeat_step))

    def _wait_after(self, outcome: Outcome, generator: random.Random) -> None:
        mean_delay = self._mean_delay if outcome == Outcome.OK else FAILURE_DELAY_SECONDS
        self._is_stopping.wait(generator.uniform(0, 2 * mean_delay))

    def _choose_endpoint(self, member: str, generator: random.Random) -> Endpoint:
        """Prefers an endpoint whose last status is `live`, which includes a paused process."""
        endpoints = [endpoint for endpoint in self._endpoints if endpoint.member == member]
        weights = [20 if endpoint.is_live() else 1 for endpoint in endpoints]
        return generator.choices(endpoints, weights)[0]

    def _poll_status(self, endpoint: Endpoint, _: random.Random) -> None:
        if sample := endpoint.sample_status():
            self._history.status_samples.append(sample)
        self._is_stopping.wait(STATUS_INTERVAL_SECONDS)

    def _create_log(self, origin: str, generator: random.Random) -> TableLog | None:
        if origin != RELINKER:
            return TableLog(Table(origin, f"{origin}-table-{next(self._table_indexes)}"))
        used_names = {log.table.name for log in self._logs if log.source}
        sources = [
            log
            for log in self._logs[-RECENT_TABLE_COUNT:]
            if log.state and log.table.name not in used_names and not _has_objects(log)
        ]
        source = generator.choice(sources[-4:]) if sources else None
        return source and TableLog(Table(origin, source.table.name), source=source)

    def _write_table(
        self, origin: str, generate: OperationGenerator, generator: random.Random
    ) -> None:
        """Writes to a new table until it is full, or a write's outcome is left unknown."""
        log = self._create_log(origin, generator)
        if log is None:
            self._wait_after(Outcome.REFUSED, generator)
            return
        self._logs.append(log)
        for _ in range(WRITE_COUNT_PER_TABLE):
            if self._is_stopping.is_set():
                return
            operation = generate(log, generator)
            if operation is None:
                self._wait_after(Outcome.OK, generator)
            elif not self._settle_write(log, operation, generator):
                return

    def _settle_write(self, log: TableLog, operation: Operation, generator: random.Random) -> bool:
        """Returns False if it leaves the outcome unknown, as it does for half of the unknown ones."""
        write = operation.write
        log.named_parts += write.added_parts.items()
        should_retry = operation.can_be_retried and generator.random() < 0.5
        while True:
            endpoint = self._choose_endpoint(log.table.origin, generator)
            attempt, position = endpoint.record_exchange(lambda: operation.send(endpoint))  # noqa: B023
            write.attempts.append(attempt)
            if len(write.attempts) == 1:
                self._history.writes.append(write)
            if write.is_acknowledged:
                log.state = write.apply_to(log.state)
                log.positions.append((len(log.positions) + 1, position))
            self._wait_after(attempt.outcome, generator)
            if write.is_acknowledged or write.is_refused:
                return True
            is_final = attempt.outcome in (Outcome.TIMED_OUT, Outcome.UNEXPECTED)
            if is_final or not should_retry or self._is_stopping.is_set():
                return False

    def _list_logs(self, member: str) -> list[TableLog]:
        return [log for log in self._logs if member in self._history.replicas[log.table.origin]]

    def _read_table(self, member: str, generator: random.Random) -> None:
        logs = self._list_logs(member)
        if not logs:
            self._wait_after(Outcome.REFUSED, generator)
            return
        log = generator.choice(logs[-RECENT_TABLE_COUNT:] if generator.random() < 0.9 else logs)
        query = self._generate_query(log, generator)
        prefer_gateway = self._has_gateway and generator.random() < 0.2
        min_version, min_position = log.positions[-1] if log.positions else (0, None)
        endpoint = self._choose_endpoint(member, generator)
        uses_gateway = prefer_gateway or query.kind == QueryKind.OBJECTS
        if uses_gateway or endpoint.has_indirect_sources or generator.random() < 0.7:
            min_position = None
        exchange, answer = endpoint.run_query(log.table.name, query, min_position, prefer_gateway)
        self._history.reads.append(
            Read(log.table, query, exchange, answer, min_version if min_position else 0)
        )
        self._wait_after(exchange.outcome, generator)

    def _generate_query(self, log: TableLog, generator: random.Random) -> Query:
        weights = {
            QueryKind.SUMMARY: 1,
            QueryKind.PARTS: 10,
            QueryKind.OBJECTS: 2 * self._has_gateway,
            QueryKind.FILES: 2 * bool(log.named_parts and not _has_objects(log)),
            QueryKind.BYTES: 10 * bool(log.named_parts),
        }
        kind = generator.choices(list(weights), list(weights.values()))[0]
        if kind not in (QueryKind.FILES, QueryKind.BYTES) or not log.named_parts:
            return Query(kind)
        name, part = generator.choice([*log.named_parts[-5:], *log.state.items()])
        if kind == QueryKind.FILES:
            return Query(kind, name)
        path, content = generator.choice(list(part.items()))
        # An object can be replaced by a shorter one, for which the range would be invalid.
        if path == OBJECT_PATH or content.size == 0 or generator.random() < 0.5:
            return Query(kind, name, path)
        offset = generator.randrange(content.size)
        return Query(kind, name, path, offset, generator.randint(1, content.size - offset))

    def read_everything(self, live_endpoints: Sequence[Endpoint]) -> None:
        """Reads every byte of every table on each replica, once it lists what the origin lists."""
        endpoints = {endpoint.member: endpoint for endpoint in live_endpoints}
        deadline = time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
        listing = Query(QueryKind.PARTS)

        def read(member: str, table: Table, query: Query, is_final: bool = True) -> Read:
            for _ in range(10):
                exchange, answer = endpoints[member].run_query(table.name, query)
                self._history.reads.append(Read(table, query, exchange, answer, is_final=is_final))
                if exchange.outcome == Outcome.OK:
                    break
                time.sleep(1)
            return Read(table, query, exchange, answer)

        def read_table(log: TableLog) -> None:
            table = log.table
            origin_listing = read(table.origin, table, listing).answer
            files = {
                (name, path)
                for name, part in log.named_parts
                for path in part
                if name in (origin_listing or ())
            }
            for member in self._history.replicas[table.origin]:
                while time.monotonic() < deadline:
                    if read(member, table, listing, is_final=False).answer == origin_listing:
                        break
                    time.sleep(STATUS_INTERVAL_SECONDS)
                read(member, table, listing)
                for name, path in files:
                    read(member, table, Query(QueryKind.BYTES, name, path))

        map_in_parallel(read_table, self._logs[::-1], thread_count=16)


def _has_objects(log: TableLog) -> bool:
    return any(OBJECT_PATH in part for _, part in log.named_parts[:1])
