"""Servers on other machines, which the caller starts, stops and cuts off."""

import contextlib
import time
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import Any
from urllib.parse import quote

import urllib3
from common.fleet import repeat_in_background, sum_samples
from common.measurement import Report

from harness import map_in_parallel
from harness.clickhouse import ClickHouseClient

MIN_PROBE_INTERVAL_SECONDS = 0.25
# More would delay the other threads of this process, whose latencies are measured.
MAX_PROBES_PER_SECOND = 250
MIN_REPORTED_GAP_SECONDS = 2


class RemoteServer(ClickHouseClient):
    def __init__(self, urls: str, token: str) -> None:
        """`urls` is CLICKHOUSE_URL,MEMBER_URL."""
        url, self._member_url = urls.split(",")
        super().__init__(url)
        self._member = urllib3.PoolManager(
            maxsize=8, timeout=1, retries=False, headers={"Authorization": f"Bearer {token}"}
        )

    def fetch_page(self, path: str) -> str | None:
        """Returns None unless the member answers with 200."""
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            response = self._member.request("GET", self._member_url + path)
            if response.status == 200:
                return response.data.decode()
        return None

    def is_ready(self, check: str) -> bool:
        return self.fetch_page(f"/readyz?{quote(check, safe='=')}") is not None


class RoutedWriter(ClickHouseClient):
    """Sends statements to the server that was last ready for `table`, as a load balancer would."""

    def __init__(self, table: str, candidates: Sequence[RemoteServer]) -> None:
        super().__init__(candidates[0].url)
        self.table, self.candidates, self.server = table, candidates, candidates[0]

    def run_query(
        self, statement: str, timeout: float = 60, *, settings: Mapping[str, object] | None = None
    ) -> list[list[Any]]:
        return self.server.run_query(statement, timeout, settings=settings)


class RemoteFleet:
    """Writers 2N and 2N + 1 replace each other. Writer N first has the table d.tN."""

    def __init__(self, servers: Sequence[RemoteServer], writer_count: int) -> None:
        self.servers = servers
        self.writers = [
            RoutedWriter(f"d.t{index}", [servers[index], servers[index ^ 1]])
            for index in range(writer_count)
        ]
        self.readers = servers[writer_count:]

    @contextlib.contextmanager
    def monitor_readiness(self) -> Iterator[None]:
        """Routes the writers, and prints the Unix times of each long gap in readiness."""
        ready_times: dict[str, float] = {}

        def check_server(server: RemoteServer, writer: RoutedWriter | None) -> None:
            if not server.is_ready(f"write={writer.table}" if writer else "read"):
                return
            if writer:
                writer.server = server
            name, end_time = writer.table if writer else server.url, time.time()
            start_time, ready_times[name] = ready_times.get(name, end_time), end_time
            if end_time - start_time > MIN_REPORTED_GAP_SECONDS:
                print(f"not ready: {name} from={start_time:.1f} to={end_time:.1f}\n", end="")

        with contextlib.ExitStack() as stack:
            checks = [partial(check_server, reader, None) for reader in self.readers]
            checks += [
                partial(check_server, server, writer)
                for writer in self.writers
                for server in writer.candidates
            ]
            interval = max(MIN_PROBE_INTERVAL_SECONDS, len(checks) / MAX_PROBES_PER_SECOND)
            for check in checks:
                stack.enter_context(repeat_in_background(check, interval))
            yield

    def summarize_metrics(self) -> Report:
        pages = map_in_parallel(lambda server: server.fetch_page("/metrics") or "", self.servers)

        def list_values(name: str) -> list[float]:
            return [sum_samples(page, name) for page in pages]

        return {
            "round_s": max(list_values("gc_last_round_duration_seconds")),
            "lapse_count": sum(list_values("lease_lapses_total")),
        }
