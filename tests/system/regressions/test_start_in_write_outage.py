"""A member that starts while the store refuses every write becomes live after the outage."""

import pytest

from harness import wait_until

# More than the PUTs of one probe, so the member has retried.
MIN_FAULT_COUNT = 8


@pytest.mark.parametrize("status", [405, 501])
def test_member_starts_after_outage_with_any_status(cluster, member, status):
    member.client.insert_part("events", "p1", {"data": b"rows"})
    member.kill()

    def has_exited_or_retried():
        fault_count = cluster.emulator.get_statistics()["fault_count"]
        return not member.is_running() or fault_count >= MIN_FAULT_COUNT

    def has_exited_or_is_live():
        member_status = member.poll_status()
        return member_status.state == "live" if member_status else not member.is_running()

    with cluster.emulator.inject_fault("error", status=status, operations=["put", "delete"]):
        member.restart(wait=False)
        wait_until(has_exited_or_retried, "the member has exited or retried its PUTs")
    wait_until(has_exited_or_is_live, "the member has exited or is live")
    assert member.is_running()
