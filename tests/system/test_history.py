"""One pass of the history checker: every fault and scenario, on two pools of seven processes."""

import pytest

from history.checks import find_violations
from history.fleet import LocalFleet
from history.runner import LocalRunner, RunOptions

LEASE_TTL_SECONDS = 5
# A repair or a restored head causes a full round, which the other pool has to do without.
ARRIVAL_NAMES = {
    "long_outage",
    "restart_emulator",
    "promote_from_live_writer",
    "change_follow_rules",
    "damage_and_repair",
    "restore_head",
}
# Their results depend on the kind of stamp or on the takeover timeout, so both pools run them.
COMMON_NAMES = {
    "hold_head_writes",
    "stall_all",
    "lose_replies",
    "pause_with_successor",
    "restamp_head",
}


@pytest.mark.fleet
@pytest.mark.long
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(("stamp", "takeover_timeout"), [("applied", None), ("arrival", "3s")])
def test_promises_hold_under_every_fault(start_cluster, stamp, takeover_timeout):
    def is_selected(name):
        return name in COMMON_NAMES or (name in ARRIVAL_NAMES) == (stamp == "arrival")

    cluster = start_cluster(
        latency="s3",
        lease_ttl=f"{LEASE_TTL_SECONDS}s",
        gc_grace="1s",
        is_persistent=True,
        emulator_arguments=["--last-modified", stamp],
    )
    fleet = LocalFleet(cluster, writer_count=2, reader_count=3, takeover_timeout=takeover_timeout)
    options = RunOptions(LEASE_TTL_SECONDS, mean_delay=0.1, is_selected=is_selected)
    history = LocalRunner(fleet, options).record_history()
    history.save(cluster.directory / "history.jsonl.gz")
    if violations := find_violations(history):
        pytest.fail("\n".join(map(str, violations[:10])))
