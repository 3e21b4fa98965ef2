"""The phases of the fleet benchmark in which members restart under their running servers."""

import time
from collections.abc import Callable, Sequence

from common.measurement import Report

from database.arrivals import summarize_samples
from database.storage_variants import time_call
from database.traffic import Traffic
from harness import Member, wait_until
from harness.clickhouse_fleet import Server

# For the statements that the last restart has delayed.
COMPLETION_SECONDS = 5


def restart_member(member: Member, stop_member: Callable[[Member], object]) -> None:
    stop_member(member)
    member.restart(keep_mount=True)
    wait_until(lambda: member.is_ready("read"), f"member={member.name} is ready")


def measure_rolling_restart(
    traffic: Traffic, servers: Sequence[Server], stop_member: Callable[[Member], object]
) -> Report:
    """Restarts each member once the previous one is ready. The load must be running."""
    first_sample_index = len(traffic.samples)
    durations = [time_call(restart_member, server.member, stop_member) for server in servers]
    time.sleep(COMPLETION_SECONDS)
    report: Report = {"total_s": sum(durations), "max_restart_s": max(durations)}
    return report | summarize_samples(traffic.samples[first_sample_index:])
