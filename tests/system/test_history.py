"""One pass of the history checker: every fault once, on seven processes."""

import pytest

from history.checks import find_violations
from history.fleet import LocalFleet
from history.runner import LocalRunner, RunOptions

LEASE_TTL_SECONDS = 5


@pytest.mark.fleet
@pytest.mark.timeout(1200)
def test_promises_hold_under_every_fault(start_cluster):
    cluster = start_cluster(
        latency="s3", lease_ttl=f"{LEASE_TTL_SECONDS}s", gc_grace="1s", is_persistent=True
    )
    fleet = LocalFleet(cluster, writer_count=2, reader_count=3)
    history = LocalRunner(fleet, RunOptions(LEASE_TTL_SECONDS, mean_delay=0.1)).record_history()
    history.save(cluster.directory / "history.jsonl.gz")
    assert [str(violation) for violation in find_violations(history)[:10]] == []
