"""A client of several SQL endpoints."""

import random
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import urllib3
from common.fleet import repeat_in_background

from harness.clickhouse import ClickHouseClient

PING_INTERVAL_SECONDS, PING_TIMEOUT_SECONDS = 0.5, 2
# The endpoint's default --sql-wait-timeout is 60 s.
STATEMENT_TIMEOUT_SECONDS = 120


class LoadBalancer(ClickHouseClient):
    """Sends each statement once, to a random one of the `healthy_endpoints`."""

    def __init__(self, healthy_endpoints: Mapping[ClickHouseClient, bool]) -> None:
        super().__init__("load-balancer")
        self._is_healthy = healthy_endpoints

    def run_query(
        self,
        statement: str,
        timeout: float = STATEMENT_TIMEOUT_SECONDS,
        *,
        settings: Mapping[str, object] | None = None,
    ) -> list[list[Any]]:
        endpoints = [*self._is_healthy]
        endpoint = random.choice([one for one in endpoints if self._is_healthy[one]] or endpoints)
        return endpoint.run_query(statement, timeout, settings=settings)


@contextmanager
def monitor_endpoints(urls: Sequence[str]) -> Iterator[Mapping[ClickHouseClient, bool]]:
    """Yields whether each endpoint's latest /ping has succeeded."""
    is_healthy = {ClickHouseClient(url): True for url in urls}
    connections = urllib3.PoolManager(len(urls), timeout=PING_TIMEOUT_SECONDS, retries=False)

    def ping_endpoint(endpoint: ClickHouseClient) -> None:
        try:
            is_healthy[endpoint] = connections.request("GET", f"{endpoint.url}/ping").status == 200
        except urllib3.exceptions.HTTPError:
            is_healthy[endpoint] = False

    with ExitStack() as stack:
        for endpoint in is_healthy:
            ping = partial(ping_endpoint, endpoint)
            stack.enter_context(repeat_in_background(ping, PING_INTERVAL_SECONDS))
        yield is_healthy
