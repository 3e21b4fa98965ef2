"""40 s of a degraded or absent store."""

import functools
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from pathlib import Path

from common.fleet import Fleet, Scenario, sleep_until, start_fleet
from common.measurement import Report

from recovery.load import FULL_LOAD, MIXED_LOAD, run_load
from recovery.timeline import Timeline, record_timeline

WARM_UP_SECONDS = 5
BASELINE_SECONDS = 10
STORM_SECONDS = 40
POST_FAULT_SECONDS = 10

Storm = Callable[[Fleet], AbstractContextManager[None]]


def make_storm(kind: str, **rule: object) -> Storm:
    return lambda fleet: fleet.cluster.emulator.inject_fault(kind, **rule)


def restart_some_members(fleet: Fleet) -> None:
    """Half of them lose their disk."""
    for index, member in enumerate([*fleet.writers[:2], *fleet.readers[:6]]):
        member.restart(empty_disk=index % 2 == 0, wait=False)


def summarize_timeline(timeline: Timeline) -> Report:
    storm = timeline.select_interval(0, STORM_SECONDS)
    normal = timeline.select_interval(-BASELINE_SECONDS, 0)
    recovery = timeline.select_interval(STORM_SECONDS, STORM_SECONDS + POST_FAULT_SECONDS)
    storm_seconds = [timeline.select_interval(start, start + 1) for start in range(STORM_SECONDS)]
    return {
        "normal_mb_per_second": normal.get_rate("written_bytes") / 1e6,
        "normal_request_rate": normal.get_rate("request_count"),
        "storm_request_rate": storm.get_rate("request_count"),
        "peak_storm_request_rate": max(one.get_rate("request_count") for one in storm_seconds),
        "recovery_cpu_percent": max(sample.cpu_percent for sample in recovery.samples),
        "min_lease_margin_seconds": min(sample.min_lease_margin for sample in timeline.samples),
    }


def measure_storm(
    directory: Path, storm: Storm, load: Sequence[str], restarts_members: bool = False
) -> Report:
    with start_fleet(directory) as fleet:
        with run_load(fleet, load) as report:
            start_time = time.monotonic() + WARM_UP_SECONDS + BASELINE_SECONDS
            with record_timeline(fleet, start_time) as timeline:
                sleep_until(start_time)
                with storm(fleet):
                    sleep_until(start_time + STORM_SECONDS / 2)
                    if restarts_members:
                        restart_some_members(fleet)
                    sleep_until(start_time + STORM_SECONDS)
                report |= fleet.measure_recovery()
                sleep_until(start_time + STORM_SECONDS + POST_FAULT_SECONDS)
        return report | summarize_timeline(timeline) | fleet.summarize_health()


def make_scenarios() -> dict[str, Scenario]:
    degradations = {
        "rate_limit": make_storm("throttle", max_requests_per_second=150),
        "mostly_503": make_storm("throttle", probability=0.8),
        "bandwidth_limit": make_storm("bandwidth", bytes_per_second=20_000_000),
    }
    outages: dict[str, Storm] = {
        "total_503": make_storm("throttle"),
        "stall": make_storm("stall", delay_seconds=600),
        "refused_connections": lambda fleet: fleet.cluster.emulator.refuse_connections(),
    }
    scenarios: dict[str, Scenario] = {}
    for name, storm in (degradations | outages).items():
        measure = functools.partial(measure_storm, storm=storm)
        scenarios[name] = functools.partial(measure, load=MIXED_LOAD)
        if name in outages:
            scenarios[f"{name}_with_restarts"] = functools.partial(
                measure, load=MIXED_LOAD, restarts_members=True
            )
        scenarios[f"{name}_at_full_load"] = functools.partial(measure, load=FULL_LOAD)
    return scenarios


SCENARIOS = make_scenarios()
