"""Faults of the processes on this machine."""

import random
import shutil
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from history.client import RecordingClient
from history.endpoint import Endpoint
from history.fleet import Effect, LocalFleet, wait_for_condition
from history.model import Query, QueryKind
from history.operations import generate_api_probe
from history.records import Fault, Hold
from history.role_changes import RoleChanger
from history.topology import is_writer

# These add or discard emulator rules, or stop every request, so no store fault runs beside them.
EXCLUSIVE_FAULTS = {
    "hold_head_writes",
    "kill_follower_of_slow_source",
    "restart_emulator",
    "cold_restart",
    "pause_with_successor",
}
WRITER_FAULTS = {
    "hold_head_writes",
    "kill_follower_of_slow_source",
    "promote_from_live_writer",
    "promote_from_dead_writer",
    "change_follow_rules",
}
SLOW_SOURCE_SECONDS = 2


class ProcessFaultInjector:
    def __init__(
        self, fleet: LocalFleet, client: RecordingClient, lease_ttl: float, generator: random.Random
    ) -> None:
        self._fleet = fleet
        self._client = client
        self._generator = generator
        self._past_lease = lease_ttl + 2
        role_changer = RoleChanger(fleet, client, generator)
        actions: list[Callable[[Endpoint], Effect]] = [
            self.kill_and_restart,
            self.kill_and_erase_disk,
            self.kill_and_restore_old_disk,
            self.kill_follower_of_slow_source,
            self.terminate_and_restart,
            self.pause_without_successor,
            self.pause_with_successor,
            self.pause_collector,
            self.hold_head_writes,
            self.restart_emulator,
            self.cold_restart,
            role_changer.promote_from_live_writer,
            role_changer.promote_from_dead_writer,
            role_changer.change_follow_rules,
        ]
        self.actions = {action.__name__: action for action in actions}

    def inject_fault(self, name: str, target: Endpoint) -> Callable[[], Fault]:
        """Returns when the fault has ended, with a function to call after the recovery."""
        epochs = {member: self._get_epoch(member) for member in self._client.history.get_members()}
        started_at = time.monotonic()
        effect = self.actions[name](target)
        ended_at, members = time.monotonic(), tuple(effect.remounted_members)
        return lambda: Fault(
            f"{name} {members[0]}" if len(members) == 1 else name,
            started_at,
            ended_at,
            effect.has_fired and all(self._get_epoch(key) > epochs[key] for key in members),
            members if effect.is_unreachable else (),
        )

    def _get_epoch(self, member: str) -> int:
        return max(endpoint.last_live_epoch for endpoint in self._client.list_endpoints(member))

    def choose_target(self, name: str, endpoints: Sequence[Endpoint]) -> Endpoint:
        """`endpoints` has the live process of each member."""
        if name.endswith("_successor"):
            process_count = 2 if name == "pause_with_successor" else 1
            endpoints = [
                endpoint
                for endpoint in endpoints
                if len(self._client.list_endpoints(endpoint.member)) == process_count
            ]
        members = set(filter(is_writer, self._client.table_writers.values()))
        writers = [endpoint for endpoint in endpoints if endpoint.member in members]
        prefers_writer = name in WRITER_FAULTS or self._generator.random() < 0.6
        return self._generator.choice(writers if writers and prefers_writer else endpoints)

    def kill_and_restart(self, target: Endpoint) -> Effect:
        self._fleet.kill_process(target)
        time.sleep(self._generator.random())
        self._fleet.start_process(target)
        return Effect([target.member], is_unreachable=True)

    def kill_and_erase_disk(self, target: Endpoint) -> Effect:
        return self._restart_with_empty_disks([target])

    def cold_restart(self, _: Endpoint) -> Effect:
        return self._restart_with_empty_disks(self._fleet.endpoints)

    def _restart_with_empty_disks(self, targets: Sequence[Endpoint]) -> Effect:
        for target in targets:
            self._fleet.kill_process(target)
        for target in targets:
            self._fleet.processes[target].erase_disk()
            self._fleet.start_process(target)
        return Effect([target.member for target in targets], is_unreachable=True)

    def kill_and_restore_old_disk(self, target: Endpoint) -> Effect:
        process = self._fleet.processes[target]
        self._fleet.kill_process(target)
        copy = shutil.copytree(process.state_directory, process.state_directory.with_suffix(".old"))
        self._fleet.start_process(target)
        time.sleep(3)
        self._fleet.kill_process(target)
        process.erase_disk()
        copy.rename(process.state_directory)
        self._fleet.start_process(target)
        return Effect([target.member], is_unreachable=True)

    def terminate_and_restart(self, target: Endpoint) -> Effect:
        self._fleet.terminate_process(target)
        self._fleet.start_process(target)
        return Effect([target.member], is_unreachable=True)

    def pause_without_successor(self, target: Endpoint) -> Effect:
        return self._pause_process(target, self._past_lease)

    def pause_collector(self, _: Endpoint) -> Effect:
        """The leader stays paused for long enough that a successor completes its round."""
        leaders: list[Endpoint] = []

        def find_leaders() -> list[Endpoint]:
            leaders[:] = filter(Endpoint.is_gc_leader, self._fleet.endpoints)
            return leaders

        if not wait_for_condition(find_leaders):
            return Effect([], has_fired=False)
        return self._pause_process(leaders[0], 2 * self._past_lease)

    def _pause_process(self, target: Endpoint, seconds: float) -> Effect:
        is_standby = not target.is_live() and len(self._client.list_endpoints(target.member)) > 1
        self._fleet.processes[target].pause()
        time.sleep(seconds)
        self._fleet.processes[target].resume()
        return Effect([] if is_standby else [target.member])

    def pause_with_successor(self, target: Endpoint) -> Effect:
        """The resumed process finds reads and a write of a table that its successor has written."""
        client, generator = self._client, self._client.generator
        (successor,) = set(client.list_endpoints(target.member)) - {target}
        is_ready = not self._fleet.has_takeover_timeout or wait_for_condition(
            lambda: target.send_request("GET", "/v1/status").json()["has_successor"]
        )
        self._fleet.processes[target].pause()
        paused_at = time.monotonic()
        wait_for_condition(lambda: successor.is_live(paused_at))
        log = client.create_log(target.member, kind="probe")
        operation = generate_api_probe(log, generator)
        client.write(log, operation, successor)
        with ThreadPoolExecutor() as executor:
            requests: list[Future[Any]] = [
                executor.submit(client.read, target, log, Query(kind))
                for kind in (QueryKind.SUMMARY, QueryKind.PARTS, QueryKind.OBJECTS)
            ]
            if operation.write.is_acknowledged:
                stale_write = generate_api_probe(log, generator)
                requests.append(executor.submit(client.write, log, stale_write, target))
            time.sleep(1)
            self._fleet.processes[target].resume()
            for request in requests:
                request.result()
        return Effect([target.member], has_fired=is_ready and operation.write.is_acknowledged)

    def kill_follower_of_slow_source(self, source: Endpoint) -> Effect:
        """The follower loses the relinks that it has shown, and can read their source only late."""
        (follower,) = self._client.list_endpoints("reader-0")
        emulator = self._fleet.cluster.emulator
        emulator.add_fault(
            "stall",
            delay_seconds=SLOW_SOURCE_SECONDS,
            operations=["get"],
            key_prefix=source.get_head_key(source.member),
            access_key=self._fleet.processes[follower].access_key,
        )
        self._fleet.processes[source].pause()
        self._fleet.kill_process(follower)
        self._fleet.start_process(follower)
        time.sleep(SLOW_SOURCE_SECONDS)
        self._fleet.processes[source].resume()
        emulator.clear_faults()
        return Effect([follower.member], is_unreachable=True)

    def hold_head_writes(self, target: Endpoint) -> Effect:
        """The store applies each write of the member's head, but only after its lease.

        That includes fences and takeovers, so that the holder's late write meets its condition.
        """
        emulator = self._fleet.cluster.emulator
        self._client.members_without_retries.add(target.member)
        emulator.add_fault(
            "stall",
            delay_seconds=self._past_lease,
            operations=["conditional_put"],
            key_prefix=target.get_head_key(target.member),
        )
        started_at = time.monotonic()
        time.sleep(self._past_lease + 1)
        self._client.history.holds.append(Hold(target.member, started_at, time.monotonic()))
        emulator.clear_faults()
        self._client.members_without_retries.clear()
        return Effect([target.member])

    def restart_emulator(self, _: Endpoint) -> Effect:
        is_long = self._generator.random() < 0.5
        self._fleet.cluster.emulator.kill()
        time.sleep(self._past_lease if is_long else 0.5)
        self._fleet.cluster.emulator.start()
        return Effect(self._client.history.get_members() if is_long else [])
