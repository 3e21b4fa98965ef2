"""The time from kill -9 until the namespace is live again with every table."""

import time
from pathlib import Path

from data_path.measurement import Report

from harness import Member, map_in_parallel
from recovery.fleet import Scenario, create_follower, start_fleet, wait_until_loaded
from recovery.load import MIXED_LOAD, run_load

SETTLING_SECONDS = 5


def measure_restart(member: Member, empty_disk: bool = False) -> float:
    start_time = time.monotonic()
    member.restart(empty_disk=empty_disk, wait=False)
    wait_until_loaded(member)
    return time.monotonic() - start_time


def measure_takeover(holder: Member, standby: Member) -> float:
    start_time = time.monotonic()
    holder.kill()
    wait_until_loaded(standby)
    return time.monotonic() - start_time


def measure_restarts(directory: Path) -> Report:
    """Each figure is that of the worst member."""
    with start_fleet(directory) as fleet, run_load(fleet, MIXED_LOAD) as report:
        time.sleep(SETTLING_SECONDS)
        report["same_disk_seconds"] = max(map(measure_restart, fleet.members))
        report["same_disk_all_at_once_seconds"] = max(
            map_in_parallel(measure_restart, fleet.members)
        )
        time.sleep(SETTLING_SECONDS)
        report["empty_disk_all_at_once_seconds"] = max(
            map_in_parallel(lambda member: measure_restart(member, empty_disk=True), fleet.members)
        )

        holders = [*fleet.writers[:2], *fleet.readers[:4]]
        standbys = {holder: create_follower(fleet.cluster, holder.name) for holder in holders}
        for standby in standbys.values():
            standby.start()
            standby.wait_for_state("standby")
        time.sleep(SETTLING_SECONDS)
        report["standby_seconds"] = max(
            map_in_parallel(lambda holder: measure_takeover(holder, standbys[holder]), holders)
        )
        for holder, standby in standbys.items():  # The load's final check uses these addresses.
            standby.terminate()
            holder.restart()
    return report


SCENARIOS: dict[str, Scenario] = {"restarts": measure_restarts}
