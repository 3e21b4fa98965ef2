"""Runs the workload through rounds of faults, a cold restart and a full read."""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness import BLOB_PREFIX
from history.checks import MAX_RECOVERY_SECONDS, measure_recovery_times
from history.endpoint import Endpoint
from history.fleet import Fleet, LocalFleet, list_replicas, wait_for_condition
from history.process_faults import EXCLUSIVE_FAULTS, ProcessFaultInjector
from history.records import Fault, History
from history.store_faults import inject_store_fault, make_fault_rules
from history.workload import Workload

# A blob that no ref names is deleted by the fourth round, and so is one that a ref names wrongly.
FINAL_COLLECTION_COUNT = 4


@dataclass(frozen=True)
class RunOptions:
    seed: int = 1
    # Each pass injects every fault once, in a new order.
    pass_count: int = 1
    # The mean pause of each client thread between two requests.
    mean_delay: float = 0.03
    # For so long at the start, something else injects faults, and recovery is not timed.
    external_fault_seconds: float = 0
    # Those faults have fired if they caused at least so many remounts.
    external_remount_count: int = 0


class Runner:
    def __init__(self, fleet: Fleet, options: RunOptions) -> None:
        self._fleet = fleet
        self._options = options
        self._generator = random.Random(options.seed)
        self._rules = make_fault_rules(fleet.lease_ttl)
        self._injector = (
            ProcessFaultInjector(fleet, self._generator) if isinstance(fleet, LocalFleet) else None
        )
        self.history = History(list_replicas([endpoint.member for endpoint in fleet.endpoints]))
        self._workload = Workload(self.history, fleet.endpoints, options.seed, options.mean_delay)
        self._live_endpoints: list[Endpoint] = []

    def record_history(self) -> History:
        self._workload.start()
        try:
            has_recovered = self._wait_for_recovery() and self._inject_all_faults()
        finally:
            self._workload.stop()
        if has_recovered:
            self._collect_garbage()
            self._workload.read_everything(self._live_endpoints)
        self.history.unexpected_exits = self._fleet.list_unexpected_exits()
        return self.history

    def _inject_all_faults(self) -> bool:
        if self._options.external_fault_seconds and not self._endure_external_faults():
            return False
        for _ in range(self._options.pass_count):
            if not all(self._run_round(*faults) for faults in self._plan_rounds()):
                return False
        started_at = time.monotonic()
        has_fired = self._fleet.restart_cold()
        self._record_fault(Fault("cold_restart", started_at, time.monotonic(), has_fired))
        if not self._injector:  # The operator's delay is not part of the recovery.
            wait_for_condition(lambda: all(e.last_status for e in self._fleet.endpoints), 1800)
        return self._wait_for_recovery()

    def _shuffle(self, names: Sequence[str]) -> list[str]:
        return self._generator.sample(names, k=len(names))

    def _plan_rounds(self) -> Iterator[tuple[str | None, list[str]]]:
        """Yields a process fault, and the store faults that run one after another beside it."""
        store_faults = self._shuffle(list(self._rules))
        process_faults = self._shuffle(list(self._injector.actions)) if self._injector else []
        for name in process_faults:
            count = 0 if name in EXCLUSIVE_FAULTS else 2
            yield name, store_faults[:count]
            del store_faults[:count]
        for name in store_faults:
            yield None, [name]

    def _run_round(self, process_fault: str | None, store_faults: list[str]) -> bool:
        get_fault: Callable[[], Fault] | None = None
        with ThreadPoolExecutor(1) as executor:
            injection = executor.submit(self._inject_store_faults, store_faults)
            if process_fault and self._injector:
                time.sleep(self._generator.uniform(0, 2))
                get_fault = self._injector.inject_fault(process_fault, self._live_endpoints)
            injection.result()
        has_recovered = self._wait_for_recovery()
        if get_fault:
            wait_for_condition(lambda: get_fault().has_fired, timeout=MAX_RECOVERY_SECONDS)
            self._record_fault(get_fault())
        return has_recovered

    def _inject_store_faults(self, names: Sequence[str]) -> None:
        for name in names:
            self._record_fault(inject_store_fault(self._fleet.emulator, name, *self._rules[name]))

    def _endure_external_faults(self) -> bool:
        def sum_epochs() -> int:
            return sum(endpoint.last_live_epoch for endpoint in self._fleet.endpoints)

        print("Inject the external faults now.", flush=True)
        started_at, initial_epoch_sum = time.monotonic(), sum_epochs()
        # Rules that lapse no lease by themselves, so that every remount has an external cause.
        names = ["lose_replies", "fail_with_500", "truncate_bodies", "corrupt_bodies"]
        while time.monotonic() < started_at + self._options.external_fault_seconds:
            self._inject_store_faults([self._generator.choice(names)])
            time.sleep(self._fleet.lease_ttl)
        has_recovered = self._wait_for_recovery()
        remount_count = sum_epochs() - initial_epoch_sum
        has_fired = remount_count >= self._options.external_remount_count
        self._record_fault(
            Fault(f"external {remount_count=}", started_at, time.monotonic(), has_fired)
        )
        return has_recovered

    def _record_fault(self, fault: Fault) -> None:
        print(fault, flush=True)
        self.history.faults.append(fault)

    def _wait_for_recovery(self) -> bool:
        """Returns False if a member has not recovered in time, after which the run ends."""
        start_time = time.monotonic()
        self.history.recovery_start_times.append(start_time)

        def has_recovered() -> bool:
            time.sleep(0.2)
            self._live_endpoints = self._fleet.find_live_endpoints(start_time) or []
            times = measure_recovery_times(self.history, start_time).values()
            return bool(self._live_endpoints) and max(times) <= MAX_RECOVERY_SECONDS

        is_in_time = wait_for_condition(has_recovered, timeout=MAX_RECOVERY_SECONDS + 1)
        self._count_blob_deletes()
        return is_in_time

    def _collect_garbage(self) -> None:
        endpoint = self._live_endpoints[0]
        for _ in range(FINAL_COLLECTION_COUNT):
            endpoint.record_exchange(lambda: endpoint.send_request("POST", "/v1/gc"))
        self._count_blob_deletes()

    def _count_blob_deletes(self) -> None:
        """Keeps the maximum, because a restart of the emulator resets its statistics."""
        count = self._fleet.emulator.get_statistics(BLOB_PREFIX)["requests"]["DELETE"]
        self.history.blob_delete_request_count = max(self.history.blob_delete_request_count, count)
