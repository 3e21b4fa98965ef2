"""Probes whether every member has recovered from the faults that have just ended."""

import time
from collections.abc import Callable
from functools import partial

from harness import map_in_parallel
from history.checks import MAX_RECOVERY_SECONDS
from history.client import RETRY_DELAY_SECONDS, RecordingClient
from history.endpoint import EMPTY_SUMMARY, Endpoint, parse_summaries
from history.model import Answer, Query, QueryKind, Table, compute_answer
from history.operations import (
    OperationGenerator,
    TableLog,
    generate_api_probe,
    generate_gateway_probe,
)
from history.records import Read, Recovery
from history.topology import has_sequential_client

PROBE_GENERATORS: list[OperationGenerator] = [generate_api_probe, generate_gateway_probe]


class RecoveryProbe:
    """A member passes when it has done the following, in this order.

    1. It is live.
    2. It has acknowledged a write through the HTTP API, and one through the gateway.
    3. It has served the bytes of these writes, its own and its sources', without min_position.
    4. It has listed its tables. The list must reflect each write acknowledged before the probe.
    """

    def __init__(self, client: RecordingClient) -> None:
        self._client = client
        self._members = client.history.get_members()
        self._logs: dict[tuple[str, OperationGenerator], TableLog] = {}
        # By member and table, the last (min_version, answer). An unchanged one is recorded once.
        self._summaries: dict[tuple[str, Table], tuple[int, Answer]] = {}

    def measure_recovery(
        self, started_at: float, is_interrupted: Callable[[], bool] = lambda: False
    ) -> Recovery | None:
        """Returns None if `is_interrupted` reports the next fault before the result is known."""
        deadline = started_at + MAX_RECOVERY_SECONDS
        versions = {log.table: len(log.positions) for log in self._client.logs}
        written_logs: dict[str, list[TableLog]] = {member: [] for member in self._members}

        def find_failed_step(member: str) -> str | None:
            steps: dict[str, Callable[[Endpoint], bool]] = {
                "write": partial(self._write_probes, written_logs[member]),
                **{
                    f"read {origin}": partial(self._read_probes, origin, written_logs[origin])
                    for origin, replicas in self._client.history.replicas.items()
                    if member in replicas
                },
                "list tables": partial(self._read_summaries, versions),
            }
            for name, run_step in steps.items():
                while not (
                    (endpoint := self.find_live_endpoint(member, started_at)) and run_step(endpoint)
                ):
                    if time.monotonic() > deadline or is_interrupted():
                        return name if endpoint else "become live"
                    time.sleep(RETRY_DELAY_SECONDS)
            return None

        steps = map_in_parallel(find_failed_step, self._members, thread_count=len(self._members))
        failed_steps = {name: step for name, step in zip(self._members, steps, strict=True) if step}
        ended_at = time.monotonic()
        if is_interrupted() and (failed_steps or ended_at > deadline):
            return None
        return Recovery(started_at, ended_at, failed_steps)

    def find_live_endpoint(self, member: str, since: float = 0) -> Endpoint | None:
        endpoints = self._client.list_endpoints(member)
        return next((endpoint for endpoint in endpoints if endpoint.is_live(since)), None)

    def _write_probes(self, written_logs: list[TableLog], endpoint: Endpoint) -> bool:
        for generate in PROBE_GENERATORS[len(written_logs) :]:
            key = (endpoint.member, generate)
            log = self._logs.pop(key, None) or self._client.create_log(key[0], kind="probe")
            operation = generate(log, self._client.generator)
            assert operation is not None
            if self._client.write(log, operation, endpoint):
                self._logs[key] = log
            if not operation.write.is_acknowledged:
                return False
            written_logs.append(log)
        return True

    def _read_probes(self, origin: str, written_logs: list[TableLog], endpoint: Endpoint) -> bool:
        def is_served(log: TableLog) -> bool:
            ((name, (path,)),) = log.state.items()
            query = Query(QueryKind.BYTES, name, path)
            read = self._client.read(endpoint, log, query)
            return read.answer == compute_answer(log.state, query)

        is_written = len(written_logs) == len(PROBE_GENERATORS)
        return is_written and all(map(is_served, written_logs))

    def _read_summaries(self, versions: dict[Table, int], endpoint: Endpoint) -> bool:
        history = self._client.history
        exchange, summaries = endpoint.record_exchange(
            "list tables", lambda: parse_summaries(endpoint.send_request("GET", "/v1/tables"))
        )
        history.maintenance_exchanges.append(exchange)
        if summaries is None:
            return False
        tables = [log.table for log in self._client.list_logs(endpoint.member)]
        # The model holds no part in a table that nobody has written to this member.
        unknown_names = set(filter(has_sequential_client, summaries))
        unknown_names -= {table.name for table in tables}
        for table in tables + [Table(endpoint.member, name) for name in unknown_names]:
            min_version, answer = versions.get(table, 0), summaries.get(table.name, EMPTY_SUMMARY)
            if self._summaries.get((endpoint.member, table)) != (min_version, answer):
                self._summaries[endpoint.member, table] = (min_version, answer)
                query = Query(QueryKind.SUMMARY)
                history.reads.append(Read(table, query, exchange, answer, min_version))
        return True
