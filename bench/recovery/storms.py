"""40 s of a degraded or absent store."""

import functools
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from data_path.measurement import Report

from recovery.fleet import Fleet, Scenario, repeat_in_background, start_fleet, sum_metric
from recovery.load import FULL_LOAD, FULL_LOAD_EMULATOR_ARGUMENTS, MIXED_LOAD, run_load

WARM_UP_SECONDS = 5
BASELINE_SECONDS = 10
STORM_SECONDS = 40

Storm = Callable[[Fleet], AbstractContextManager[None]]


def make_storm(kind: str, **rule: object) -> Storm:
    return lambda fleet: fleet.cluster.emulator.inject_fault(kind, **rule)


@contextmanager
def refuse_connections(fleet: Fleet) -> Iterator[None]:
    fleet.cluster.emulator.kill()
    yield
    fleet.cluster.emulator.start()


def measure_request_rate(fleet: Fleet, seconds: float, restarts_members: bool = False) -> float:
    """Counts at the emulator, or at the members while the emulator is down."""
    has_emulator = fleet.cluster.emulator.is_running()

    def count_requests() -> float:
        return (
            fleet.count_store_requests()
            if has_emulator
            else fleet.sum_metric("store_requests_total")
        )

    start_time, initial_count = time.monotonic(), count_requests()
    if restarts_members:
        time.sleep(seconds / 2)
        for index, member in enumerate([*fleet.writers[:2], *fleet.readers[:6]]):
            initial_count -= 0 if has_emulator else sum_metric(member, "store_requests_total")
            member.restart(empty_disk=index % 2 == 0, wait=False)
    time.sleep(max(0, start_time + seconds - time.monotonic()))
    return (count_requests() - initial_count) / (time.monotonic() - start_time)


def measure_storm(
    directory: Path, storm: Storm, load: Sequence[str], restarts_members: bool = False
) -> Report:
    lease_margins: list[float] = []

    def sample_lease_margins() -> None:
        lease_margins.extend(sum_metric(member, "lease_margin_seconds") for member in fleet.members)

    with start_fleet(
        directory,
        is_persistent=storm is refuse_connections,
        emulator_arguments=FULL_LOAD_EMULATOR_ARGUMENTS if load is FULL_LOAD else (),
    ) as fleet:
        with run_load(fleet, load) as report:
            time.sleep(WARM_UP_SECONDS)
            initial_bytes = fleet.sum_metric("written_bytes_total")
            report["normal_request_rate"] = measure_request_rate(fleet, BASELINE_SECONDS)
            written_bytes = fleet.sum_metric("written_bytes_total") - initial_bytes
            report["normal_mb_per_second"] = written_bytes / BASELINE_SECONDS / 1e6
            with storm(fleet), repeat_in_background(sample_lease_margins, 0.25):
                rate = measure_request_rate(fleet, STORM_SECONDS, restarts_members)
            report |= fleet.measure_recovery()
            report |= {"storm_request_rate": rate, "min_lease_margin_seconds": min(lease_margins)}
            time.sleep(WARM_UP_SECONDS)
        return report | fleet.summarize_health()


def make_scenarios() -> dict[str, Scenario]:
    degradations = {
        "rate_limit": make_storm("throttle", max_requests_per_second=150),
        "mostly_503": make_storm("throttle", probability=0.8),
        "bandwidth_limit": make_storm("bandwidth", bytes_per_second=20_000_000),
    }
    outages = {
        "total_503": make_storm("throttle"),
        "stall": make_storm("stall", delay_seconds=600),
        "refused_connections": refuse_connections,
    }
    scenarios: dict[str, Scenario] = {}
    for name, storm in (degradations | outages).items():
        measure = functools.partial(measure_storm, storm=storm)
        scenarios[name] = functools.partial(measure, load=MIXED_LOAD)
        if name in outages:
            scenarios[f"{name}_with_restarts"] = functools.partial(
                measure, load=MIXED_LOAD, restarts_members=True
            )
        if storm is not refuse_connections:  # It needs a disk that holds all that is written.
            scenarios[f"{name}_at_full_load"] = functools.partial(measure, load=FULL_LOAD)
    return scenarios


SCENARIOS = make_scenarios()
