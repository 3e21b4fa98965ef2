"""The members under test: processes on this machine, or addresses of processes elsewhere."""

import time
from collections.abc import Callable, Mapping, Sequence

from harness import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, Cluster, EmulatorControl, Member
from history.endpoint import Endpoint, Gateway
from history.workload import RELINKER

WAIT_TIMEOUT_SECONDS = 60


def wait_for_condition(
    condition: Callable[[], object], timeout: float = WAIT_TIMEOUT_SECONDS
) -> bool:
    """Returns False on a timeout, which the checks then report with their evidence."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def list_replicas(names: Sequence[str]) -> Mapping[str, tuple[str, ...]]:
    """Members named writer-N write, and every member but the relinker follows them."""
    followers = tuple(dict.fromkeys(name for name in names if name != RELINKER))
    replicas = {name: followers for name in followers if name.startswith("writer-")}
    return replicas | ({RELINKER: (RELINKER,)} if RELINKER in names else {})


class Fleet:
    def __init__(
        self, emulator: EmulatorControl, endpoints: Sequence[Endpoint], lease_ttl: float
    ) -> None:
        self.emulator = emulator
        self.endpoints = endpoints
        self.lease_ttl = lease_ttl

    def find_live_endpoints(self, since: float) -> list[Endpoint] | None:
        """Returns one endpoint per member, or None unless each has been live after `since`."""
        live = {endpoint.member: endpoint for endpoint in self.endpoints if endpoint.is_live(since)}
        is_complete = all(endpoint.member in live for endpoint in self.endpoints)
        return list(live.values()) if is_complete else None

    def restart_cold(self) -> bool:
        """Restarts every member with an empty disk, under load. Returns False if it did not."""
        print("Kill every member now, and start it with an empty state directory.", flush=True)
        return wait_for_condition(
            lambda: not any(endpoint.last_status for endpoint in self.endpoints), timeout=1800
        )

    def list_unexpected_exits(self) -> list[str]:
        return []


class LocalFleet(Fleet):
    """Writers follow each other, and the first has a standby.

    The last reader follows only the first writer, and gets the others' tables through it.
    """

    def __init__(
        self,
        cluster: Cluster,
        writer_count: int,
        reader_count: int,
        lease_ttl: float,
        has_gateway: bool,
    ) -> None:
        writers = [f"writer-{index}" for index in range(writer_count)]
        # The gateway refuses writes to every table that a follow rule matches.
        sources = {
            name: [f"{other}:{other}-*" for other in writers if other != name] for name in writers
        }
        sources |= {f"reader-{index}": writers for index in range(reader_count)}
        sources |= {f"reader-{reader_count - 1}": writers[:1], RELINKER: []}
        self.cluster = cluster
        self.processes: dict[Endpoint, Member] = {}
        for name in [*sources, writers[0]]:
            process = cluster.create_member(name, follow=sources[name], gateway=has_gateway)
            gateway = Gateway(process.gateway_url, GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY)
            endpoint = Endpoint(name, process.url, "", gateway if has_gateway else None)
            endpoint.has_indirect_sources = name == f"reader-{reader_count - 1}"
            self.processes[endpoint] = process
            process.start()
        super().__init__(cluster.emulator, list(self.processes), lease_ttl)
        self._unexpected_exits: list[str] = []

    def kill_process(self, endpoint: Endpoint) -> None:
        process = self.processes[endpoint]
        if not process.is_running():
            self._unexpected_exits.append(process.format_log_tail())
        process.kill()

    def start_process(self, endpoint: Endpoint) -> None:
        endpoint.restart_count += 1
        self.processes[endpoint].start()

    def restart_cold(self) -> bool:
        for endpoint in self.endpoints:
            self.kill_process(endpoint)
        for endpoint, process in self.processes.items():
            process.erase_disk()
            self.start_process(endpoint)
        return True

    def list_unexpected_exits(self) -> list[str]:
        stopped = [process for process in self.processes.values() if not process.is_running()]
        return self._unexpected_exits + [process.format_log_tail() for process in stopped]
