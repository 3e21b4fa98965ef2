"""The time from kill -9 or SIGTERM until the namespace is live again with every table."""

import signal
import time
from pathlib import Path

from common.fleet import Scenario, create_follower, start_fleet, wait_until_loaded, write_new_part
from common.measurement import Report

from harness import Member, map_in_parallel, wait_until
from recovery.load import MIXED_LOAD, run_load

SETTLING_SECONDS = 5


def measure_restart(member: Member, empty_disk: bool = False) -> float:
    start_time = time.monotonic()
    member.restart(empty_disk=empty_disk, wait=False)
    wait_until_loaded(member)
    return time.monotonic() - start_time


def measure_takeover(holders: list[Member], standbys: list[Member], signal_number: int) -> float:
    """Starts the standbys, signals all holders at once, and returns the time of the slowest."""
    for standby in standbys:
        standby.start()
        standby.wait_for_state("standby")
    time.sleep(SETTLING_SECONDS)
    start_time = time.monotonic()
    for holder in holders:
        holder.send_signal(signal_number)
    map_in_parallel(wait_until_loaded, standbys)
    seconds = time.monotonic() - start_time
    for holder in holders:
        holder.wait_for_exit()
    return seconds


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
        standbys = [create_follower(fleet.cluster, holder.name) for holder in holders]
        time.sleep(SETTLING_SECONDS)
        report["handover_seconds"] = measure_takeover(holders, standbys, signal.SIGTERM)
        report["standby_seconds"] = measure_takeover(standbys, holders, signal.SIGKILL)
    return report


def measure_successor(directory: Path) -> Report:
    """A writer stops, and like a dead machine closes no connection. The time ends with a write."""
    with start_fleet(directory) as fleet:
        holder = fleet.writers[0]
        standby = create_follower(fleet.cluster, holder.name)
        standby.command = [*standby.command, "--takeover-timeout", "2s"]
        standby.start()
        wait_until(lambda: holder.client.get_status().has_successor, "the head names the standby")
        write_new_part(holder)
        start_time = time.monotonic()
        holder.pause()
        wait_until_loaded(standby)
        write_new_part(standby)
        return {"successor_seconds": time.monotonic() - start_time}


SCENARIOS: dict[str, Scenario] = {"restarts": measure_restarts, "successor": measure_successor}
