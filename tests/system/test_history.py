"""One pass of the history checker: every fault once, on six processes."""

import pytest

from history.checks import find_violations
from history.fleet import LocalFleet
from history.runner import Runner, RunOptions

LEASE_TTL_SECONDS = 5


@pytest.mark.fleet
def test_promises_hold_under_every_fault(start_cluster):
    cluster = start_cluster(latency="s3", lease_ttl=f"{LEASE_TTL_SECONDS}s", is_persistent=True)
    fleet = LocalFleet(
        cluster, writer_count=2, reader_count=2, lease_ttl=LEASE_TTL_SECONDS, has_gateway=True
    )
    history = Runner(fleet, RunOptions(mean_delay=0.1)).record_history()
    history.save(cluster.directory / "history.jsonl")
    assert [str(violation) for violation in find_violations(history)[:10]] == []
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)
