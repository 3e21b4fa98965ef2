"""The members under test, as processes on this machine."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from harness import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, Cluster, Member
from history.endpoint import Endpoint, Gateway
from history.topology import make_follow_rules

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


@dataclass(frozen=True)
class Effect:
    """What a fault has done to the fleet."""

    # The fault has fired only once each of these members is in a later epoch.
    remounted_members: Sequence[str]
    is_unreachable: bool = False
    has_fired: bool = True


class LocalFleet:
    """The first writer has a standby. Every other process has no disk cache."""

    def __init__(
        self,
        cluster: Cluster,
        writer_count: int,
        reader_count: int,
        takeover_timeout: str | None = None,
    ) -> None:
        self.has_takeover_timeout = bool(takeover_timeout)
        self.cluster = cluster
        # Shared, because creating a boto3 client takes many seconds beside the workload's threads.
        self.s3_client = cluster.store.make_s3_client(
            max_pool_connections=64, retries={"max_attempts": 5}
        )
        self.processes: dict[Endpoint, Member] = {}
        self._unexpected_exits: list[str] = []
        rules = make_follow_rules(writer_count, reader_count)
        for index, name in enumerate([*rules, "writer-0"]):
            arguments = ["--cache-size", "0" if index % 2 else "64MiB"]
            if takeover_timeout:
                arguments += ["--takeover-timeout", takeover_timeout]
            process = cluster.create_member(
                name, follow=rules[name], gateway=True, arguments=arguments
            )
            gateway = Gateway(process.gateway_url, GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY)
            self.processes[Endpoint(name, process.url, "", gateway)] = process
            process.start()
        for process in self.processes.values():
            process.wait_until_listening()
        self.endpoints = list(self.processes)

    def kill_process(self, endpoint: Endpoint) -> None:
        process = self.processes[endpoint]
        if not process.is_running():
            self._unexpected_exits.append(process.format_log_tail())
        process.kill()

    def terminate_process(self, endpoint: Endpoint) -> None:
        process = self.processes[endpoint]
        if exit_status := process.terminate():
            self._unexpected_exits.append(f"SIGTERM: {exit_status=}\n{process.format_log_tail()}")

    def start_process(self, endpoint: Endpoint) -> None:
        endpoint.restart_count += 1
        self.processes[endpoint].start()

    def restart_processes(self, member: str) -> None:
        endpoints = [endpoint for endpoint in self.endpoints if endpoint.member == member]
        for endpoint in endpoints:
            self.kill_process(endpoint)
        for endpoint in endpoints:
            self.start_process(endpoint)

    def list_unexpected_exits(self) -> list[str]:
        stopped = [process for process in self.processes.values() if not process.is_running()]
        return self._unexpected_exits + [process.format_log_tail() for process in stopped]
