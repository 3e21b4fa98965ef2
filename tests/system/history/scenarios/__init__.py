"""Scripted sequences on temporary members, beside the workload.

A writer follows each temporary member, so its tables reach every writer and reader, through the
cycles and diamonds of the topology. Each expected answer is recorded as an `Observation`.
"""

from collections.abc import Callable

from harness import map_in_parallel
from history.client import RecordingClient
from history.fleet import LocalFleet
from history.scenarios import damage, histories
from history.scenarios.context import ScenarioContext
from history.violations import Promise

SCENARIOS = {
    histories.create_name_conflict: Promise.NAME_CONFLICT,
    histories.recreate_member: Promise.CONVERGENCE,
    histories.restore_head: Promise.CONVERGENCE,
    histories.restamp_head: Promise.DURABILITY,
    histories.copy_pool: Promise.COPY_ISOLATION,
    damage.damage_and_repair: Promise.REPAIR,
}


def run_scenarios(
    fleet: LocalFleet, client: RecordingClient, lease_ttl: float, is_selected: Callable[[str], bool]
) -> None:
    map_in_parallel(
        lambda run: ScenarioContext(fleet, client, lease_ttl, SCENARIOS[run]).run_scenario(run),
        [run for run in SCENARIOS if is_selected(run.__name__)],
    )
