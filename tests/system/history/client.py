"""Sends writes and reads to the members, and records each exchange in the history."""

import functools
import itertools
import json
import random
import threading
import time
from collections.abc import Sequence
from typing import Any

from history.endpoint import Endpoint
from history.model import Query, Table
from history.operations import Operation, TableLog
from history.records import History, Outcome, Read
from history.topology import make_table_name

RETRY_DELAY_SECONDS = 0.2


class RecordingClient:
    """Thread-safe, as long as one thread at a time writes to a table."""

    def __init__(self, history: History, endpoints: Sequence[Endpoint], seed: int) -> None:
        self.history = history
        self.endpoints = endpoints
        self.generator = random.Random(seed)
        self.logs: list[TableLog] = []
        # A successful retry would hide whether the first attempt took effect.
        self.members_without_retries: set[str] = set()
        # By origin, the member that now writes the workload's tables.
        self.table_writers = {member: member for member in history.get_members()}
        # Held by fsck, and while the pool is damaged or its collector is paused.
        self.maintenance_lock = threading.Lock()
        self._table_indexes = itertools.count()

    def list_endpoints(self, member: str) -> list[Endpoint]:
        return [endpoint for endpoint in self.endpoints if endpoint.member == member]

    def list_logs(self, member: str) -> list[TableLog]:
        """Returns the tables that `member` must hold."""
        return [log for log in self.logs if member in self.history.replicas[log.table.origin]]

    def get_writer(self, log: TableLog) -> str:
        is_promoted = any(promotion.covers(log.table) for promotion in self.history.promotions)
        return self.table_writers[log.table.origin] if is_promoted else log.table.origin

    def choose_endpoint(self, member: str) -> Endpoint:
        """Prefers an endpoint whose last status is `live`, which includes a paused process."""
        endpoints = self.list_endpoints(member)
        weights = [20 if endpoint.is_live() else 1 for endpoint in endpoints]
        return self.generator.choices(endpoints, weights)[0]

    def create_log(
        self, origin: str, source: TableLog | None = None, kind: str = "table"
    ) -> TableLog:
        """Promotions cover only the tables with kind="table"."""
        name = (
            source.table.name
            if source
            else make_table_name(origin, kind, next(self._table_indexes))
        )
        log = TableLog(Table(origin, name), origin, origin, source=source)
        self.logs.append(log)
        return log

    def write(self, log: TableLog, operation: Operation, endpoint: Endpoint | None = None) -> bool:
        """Returns whether the outcome is known. Otherwise the table must not be written again.

        Half of the writes with an unknown outcome are retried, unless `endpoint` is given.
        """
        write, member = operation.write, log.next_writer
        log.named_parts += write.added_parts.items()
        log.removed_names.update(write.removed_parts)
        should_retry = operation.can_be_retried and not endpoint and self.generator.random() < 0.5
        while True:
            target = endpoint or self.choose_endpoint(member)
            attempt, position = target.record_exchange(
                f"{write.operation} {log.table.name}", functools.partial(operation.send, target)
            )
            write.attempts.append(attempt)
            if len(write.attempts) == 1:
                self.history.writes.append(write)
            if write.is_acknowledged:
                log.last_writer = member
                log.state = write.apply_to(log.state)
                log.positions.append((len(log.positions) + 1, position))
                operation.on_success()
                return True
            time.sleep(RETRY_DELAY_SECONDS)
            if write.is_refused:
                return True
            is_transient = attempt.outcome in (Outcome.REFUSED, Outcome.UNKNOWN)
            if not (is_transient and should_retry) or member in self.members_without_retries:
                return False

    def read(
        self,
        endpoint: Endpoint,
        log: TableLog,
        query: Query,
        *,
        prefer_gateway: bool = False,
        position: tuple[int, str | None] = (0, None),
        is_final: bool = False,
    ) -> Read:
        """`position` is an entry of `log.positions`, for a read through the HTTP API."""
        min_version, min_position = position
        exchange, answer = endpoint.run_query(log.table.name, query, min_position, prefer_gateway)
        read = Read(log.table, query, exchange, answer, min_version * bool(min_position), is_final)
        self.history.reads.append(read)
        return read

    def send_maintenance_request(
        self, endpoint: Endpoint, method: str, path: str, body: bytes | None = None
    ) -> Any:
        """Returns the reply's JSON, or None after a failure."""

        def send() -> Any:
            headers = {"Content-Type": "application/json"} if body else None
            return json.loads(endpoint.send_request(method, path, None, headers, body).data or "{}")

        exchange, document = endpoint.record_exchange(f"{method} {path}", send)
        self.history.maintenance_exchanges.append(exchange)
        return document

    def run_fsck(self, endpoint: Endpoint, is_deep: bool) -> bool:
        """Returns False if the request failed."""
        with self.maintenance_lock:
            self.history.fsck_count += 1
            report = self.send_maintenance_request(endpoint, "POST", "/v1/fsck" + "?deep" * is_deep)
        if report:
            self.history.fsck_problems += [str(problem) for problem in report["problems"]]
        return bool(report)
