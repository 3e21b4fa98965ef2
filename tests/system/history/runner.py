"""Runs the workload through rounds of faults, and then a cold restart and a full read."""

import random
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import BLOB_PREFIX, EmulatorControl
from harness.stores import ADMIN_ACCESS_KEY
from history.checks import MAX_RECOVERY_SECONDS, has_held_insert
from history.client import RecordingClient
from history.endpoint import Endpoint
from history.fault_log import FaultLog
from history.final_phase import collect_garbage, read_everything, reclaim_everything
from history.fleet import LocalFleet
from history.loops import LoopGroup
from history.process_faults import EXCLUSIVE_FAULTS, ProcessFaultInjector
from history.records import Fault, History, WorkSample
from history.recovery import RecoveryProbe
from history.scenarios import run_scenarios
from history.store_faults import SHORT_FAULT_SECONDS, inject_store_fault, make_fault_rules
from history.topology import SCENARIO_PREFIX, list_replicas
from history.workload import Workload, start_status_polls

# The workload continues for so long after the recovery bound, and no request may fail.
FAULT_FREE_SECONDS = 5
MAX_HOLD_REPETITION_COUNT = 20


@dataclass(frozen=True)
class RunOptions:
    lease_ttl: float
    seed: int = 1
    # Each pass injects every fault once, in a new order.
    pass_count: int = 1
    # The mean pause of each client thread between two requests.
    mean_delay: float = 0.03
    # The duration of the fault in which the store throttles 80% of the requests.
    storm_seconds: float = SHORT_FAULT_SECONDS
    # Selects the faults and scenarios by name.
    is_selected: Callable[[str], bool] = lambda _: True


class RecoveryFailedError(Exception):
    """Ends a run early. The history has the evidence."""


class Runner(ABC):
    def __init__(
        self, emulator: EmulatorControl, endpoints: Sequence[Endpoint], options: RunOptions
    ) -> None:
        self.history = History(list_replicas([endpoint.member for endpoint in endpoints]))
        self._emulator = emulator
        self._options = options
        self._generator = random.Random(options.seed)
        self._rules = make_fault_rules(options.lease_ttl, options.storm_seconds)
        self._client = RecordingClient(self.history, endpoints, options.seed)
        self._workload_loops = LoopGroup()
        self._probe = RecoveryProbe(self._client)
        # The faults that have ended, and whose effect is known after the next recovery.
        self._ended_faults: list[Callable[[], Fault]] = []

    @abstractmethod
    def _inject_faults(self) -> None:
        """Returns when the members have recovered from the last fault."""

    @abstractmethod
    def _restart_cold(self) -> None:
        """Kills every member, starts it with an empty disk, and waits for the recovery."""

    def record_history(self) -> History:
        max_interval = self._options.lease_ttl / 5
        status_polls = start_status_polls(self._client, max_interval)
        try:
            try:
                self._wait_for_recovery(time.monotonic())
                workload = Workload(self._client, self._options.mean_delay)
                workload.start(self._workload_loops, max_interval)
                self._inject_faults()
                quiet_until = self.history.recoveries[-1].started_at + MAX_RECOVERY_SECONDS
                time.sleep(max(0, quiet_until - time.monotonic()) + FAULT_FREE_SECONDS)
                self._count_background_work()
            finally:
                self._client.members_without_retries.update(self.history.get_members())
                self._workload_loops.stop()
            self._run_final_phase()
        except RecoveryFailedError:
            print(self.history.recoveries[-1], flush=True)
        finally:
            status_polls.stop()
        return self.history

    def _run_final_phase(self) -> None:
        """Collects before the restart, so that no cache can stand in for a deleted blob."""
        client = self._client
        collect_garbage(client, self._get_live_endpoints()["writer-0"])
        self._restart_cold()
        endpoints = self._get_live_endpoints()
        read_everything(client, endpoints)
        self.history.has_full_read = True
        if not client.run_fsck(endpoints["writer-0"], is_deep=True):
            return
        reclaim_everything(client, endpoints, self._emulator)

    def _get_live_endpoints(self) -> dict[str, Endpoint]:
        return {
            member: self._probe.find_live_endpoint(member) or self._client.choose_endpoint(member)
            for member in self.history.get_members()
        }

    def _shuffle(self, names: Sequence[str]) -> list[str]:
        return list(filter(self._options.is_selected, self._generator.sample(names, k=len(names))))

    def _inject_store_faults(self, names: Sequence[str]) -> None:
        for name in names:
            self._record_fault(inject_store_fault(self._emulator, name, *self._rules[name]))

    def _record_fault(self, fault: Fault) -> None:
        print(f"fault {fault.name}: has_fired={fault.has_fired}", flush=True)
        self.history.faults.append(fault)

    def _wait_for_recovery(
        self, started_at: float, is_interrupted: Callable[[], bool] = lambda: False
    ) -> None:
        # If the checker itself is saturated, overlapping steps would delay the probe further.
        self._workload_loops.is_overlap_enabled = False
        recovery = self._probe.measure_recovery(started_at, is_interrupted)
        self._workload_loops.is_overlap_enabled = True
        if recovery is None:
            print("the next fault began before the recovery", flush=True)
            return
        self.history.recoveries.append(recovery)
        while self._ended_faults:
            self._record_fault(self._ended_faults.pop(0)())
        if recovery.failed_steps:
            raise RecoveryFailedError
        print(f"recovered in {recovery.ended_at - started_at:.1f} s", flush=True)

    def _count_background_work(self) -> None:
        """Keeps each maximum, because a restart resets the counters."""
        history = self.history
        delete_count = self._emulator.get_statistics(BLOB_PREFIX)["requests"]["DELETE"]
        history.blob_delete_request_count = max(history.blob_delete_request_count, delete_count)
        endpoints = self._get_live_endpoints().values()
        metrics = {endpoint.get_process(): endpoint.get_metrics() for endpoint in endpoints}

        def get_values(name: str) -> dict[str, int]:
            return {process: int(values[name]) for process, values in metrics.items()}

        byte_count = sum(get_values("repacked_bytes_total").values())
        history.repacked_byte_count = max(history.repacked_byte_count, byte_count)
        request_counts: Counter[str] = Counter()
        for access_key, statistics in self._emulator.get_statistics()["by_access_key"].items():
            if not access_key.startswith((SCENARIO_PREFIX, ADMIN_ACCESS_KEY)):
                request_counts.update(statistics["requests"])
        sample = WorkSample(
            time.monotonic(),
            get_values("resynchronizations_total"),
            max(get_values("gc_generation").values()),
            request_counts["PUT"],
            request_counts["GET"] + request_counts["HEAD"] + request_counts["LIST"],
            history.fsck_count,
            max(get_values("parts").values()),
        )
        history.work_samples.append(sample)


class LocalRunner(Runner):
    """Injects the faults of processes beside those of the store."""

    def __init__(self, fleet: LocalFleet, options: RunOptions) -> None:
        super().__init__(fleet.cluster.emulator, fleet.endpoints, options)
        self._fleet = fleet
        self._injector = ProcessFaultInjector(
            fleet, self._client, options.lease_ttl, self._generator
        )

    def record_history(self) -> History:
        history = super().record_history()
        history.unexpected_exits = self._fleet.list_unexpected_exits()
        return history

    def _inject_faults(self) -> None:
        for _ in range(self._options.pass_count):
            for faults in self._plan_rounds():
                self._run_round(*faults)
            for _ in range(MAX_HOLD_REPETITION_COUNT):
                holds = self.history.holds
                if not holds or has_held_insert(self.history, holds[-1]):
                    break
                self._run_round("hold_head_writes", [])
        # They run in the fault-free interval, because they must not disturb the workload.
        options = self._options
        run_scenarios(self._fleet, self._client, options.lease_ttl, options.is_selected)

    def _restart_cold(self) -> None:
        self._run_round("cold_restart", [])

    def _plan_rounds(self) -> Iterator[tuple[str | None, list[str]]]:
        """Yields a process fault, and the store faults that run one after another beside it."""
        store_faults = self._shuffle(list(self._rules))
        for name in self._shuffle(list(self._injector.actions)):
            count = 0 if name in EXCLUSIVE_FAULTS else 2
            yield name, store_faults[:count]
            del store_faults[:count]
        for name in store_faults:
            yield None, [name]

    def _run_round(self, process_fault: str | None, store_faults: list[str]) -> None:
        live_endpoints = list(self._get_live_endpoints().values())
        with ThreadPoolExecutor(1) as executor:
            injection = executor.submit(self._inject_store_faults, store_faults)
            if process_fault:
                target = self._injector.choose_target(process_fault, live_endpoints)
                time.sleep(self._generator.uniform(0, 2))
                self._ended_faults.append(self._injector.inject_fault(process_fault, target))
            injection.result()
        self._wait_for_recovery(time.monotonic())
        self._count_background_work()


class RemoteRunner(Runner):
    """Follows a log of external faults, and then injects the faults of the store."""

    def __init__(
        self,
        emulator: EmulatorControl,
        endpoints: Sequence[Endpoint],
        options: RunOptions,
        fault_log_path: Path,
        external_fault_count: int,
    ) -> None:
        super().__init__(emulator, endpoints, options)
        self._fault_log = FaultLog(fault_log_path, self.history)
        self._external_fault_count = external_fault_count

    def _inject_faults(self) -> None:
        print(f"Inject {self._external_fault_count} external faults now.", flush=True)
        for _ in range(self._external_fault_count):
            self._wait_for_external_fault()
        for _ in range(self._options.pass_count):
            for name in self._shuffle(list(self._rules)):
                self._inject_store_faults([name])
                self._wait_for_recovery(time.monotonic())

    def _restart_cold(self) -> None:
        print("Restart every member with an empty disk now, as one more fault.", flush=True)
        self._wait_for_external_fault()

    def _wait_for_external_fault(self) -> None:
        get_fault = self._fault_log.wait_for_fault()
        self._ended_faults.append(get_fault)
        for endpoint in self._client.endpoints:
            endpoint.close_idle_connections()
        self._wait_for_recovery(get_fault().ended_at, self._fault_log.has_next_fault)
