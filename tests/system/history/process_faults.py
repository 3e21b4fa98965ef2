"""Faults of the processes on this machine. Each has fired once its member is in a later epoch."""

import dataclasses
import random
import shutil
import time
from collections.abc import Callable

from harness import POOL_PREFIX
from history.endpoint import Endpoint
from history.fleet import LocalFleet, wait_for_condition
from history.records import Fault

# These add or discard emulator rules, so no store fault runs beside them.
EXCLUSIVE_FAULTS = {"hold_head_writes", "restart_emulator"}


class ProcessFaultInjector:
    def __init__(self, fleet: LocalFleet, generator: random.Random) -> None:
        self._fleet = fleet
        self._generator = generator
        self._past_lease = fleet.lease_ttl + 2
        actions: list[Callable[[Endpoint], Fault | None]] = [
            self.kill_and_restart,
            self.kill_and_erase_disk,
            self.kill_and_restore_old_disk,
            self.terminate_and_restart,
            self.pause_without_successor,
            self.pause_with_successor,
            self.hold_head_writes,
            self.restart_emulator,
        ]
        self.actions = {action.__name__: action for action in actions}

    def inject_fault(self, name: str, live_endpoints: list[Endpoint]) -> Callable[[], Fault]:
        """Returns when the fault has ended, with a function to call after the recovery."""
        target = self._choose_target(name, live_endpoints)
        epoch, started_at = self._get_epoch(target.member), time.monotonic()
        fault = self.actions[name](target) or Fault(name, started_at, time.monotonic(), True)
        return lambda: dataclasses.replace(
            fault,
            name=f"{name} {target.member}",
            has_fired=fault.has_fired
            and (name == "restart_emulator" or self._get_epoch(target.member) > epoch),
        )

    def _list_endpoints(self, member: str) -> list[Endpoint]:
        return [endpoint for endpoint in self._fleet.endpoints if endpoint.member == member]

    def _get_epoch(self, member: str) -> int:
        return max(endpoint.last_live_epoch for endpoint in self._list_endpoints(member))

    def _choose_target(self, name: str, endpoints: list[Endpoint]) -> Endpoint:
        if name.endswith("_successor"):
            process_count = 2 if name == "pause_with_successor" else 1
            endpoints = [
                endpoint
                for endpoint in endpoints
                if len(self._list_endpoints(endpoint.member)) == process_count
            ]
        writers = [endpoint for endpoint in endpoints if endpoint.member.startswith("writer-")]
        prefers_writer = name == "hold_head_writes" or self._generator.random() < 0.5
        return self._generator.choice(writers if writers and prefers_writer else endpoints)

    def kill_and_restart(self, target: Endpoint) -> None:
        self._fleet.kill_process(target)
        time.sleep(self._generator.random())
        self._fleet.start_process(target)

    def kill_and_erase_disk(self, target: Endpoint) -> None:
        self._fleet.kill_process(target)
        self._fleet.processes[target].erase_disk()
        self._fleet.start_process(target)

    def kill_and_restore_old_disk(self, target: Endpoint) -> None:
        process = self._fleet.processes[target]
        self._fleet.kill_process(target)
        copy = shutil.copytree(process.state_directory, process.state_directory.with_suffix(".old"))
        self._fleet.start_process(target)
        time.sleep(3)
        self._fleet.kill_process(target)
        process.erase_disk()
        copy.rename(process.state_directory)
        self._fleet.start_process(target)

    def terminate_and_restart(self, target: Endpoint) -> None:
        self._fleet.processes[target].terminate()
        self._fleet.start_process(target)

    def pause_without_successor(self, target: Endpoint) -> None:
        self._fleet.processes[target].pause()
        time.sleep(self._past_lease)
        self._fleet.processes[target].resume()

    def pause_with_successor(self, target: Endpoint) -> Fault:
        (successor,) = set(self._list_endpoints(target.member)) - {target}
        self._fleet.processes[target].pause()
        started_at = time.monotonic()
        has_fired = wait_for_condition(lambda: successor.is_live(started_at))
        time.sleep(1)  # The successor accepts writes, which the resumed process must not hide.
        self._fleet.processes[target].resume()
        return Fault("", started_at, time.monotonic(), has_fired)

    def hold_head_writes(self, target: Endpoint) -> Fault:
        """The store applies each of the member's head writes, but only after its lease."""
        emulator = self._fleet.emulator
        for endpoint in self._list_endpoints(target.member):
            emulator.add_fault(
                "stall",
                delay_seconds=self._past_lease,
                operations=["conditional_put"],
                key_prefix=f"{POOL_PREFIX}/heads/",
                access_key=self._fleet.processes[endpoint].access_key,
            )
        started_at = time.monotonic()
        time.sleep(self._past_lease + 1)
        ended_at = time.monotonic()
        emulator.clear_faults()
        return Fault("", started_at, ended_at, True, held_member=target.member)

    def restart_emulator(self, _: Endpoint) -> None:
        self._fleet.cluster.emulator.kill()
        time.sleep(self._generator.choice([0.5, self._past_lease]))
        self._fleet.cluster.emulator.start()
