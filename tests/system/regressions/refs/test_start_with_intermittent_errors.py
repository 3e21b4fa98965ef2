"""A member starts while the store refuses a share of its writes."""

import pytest

from harness import wait_until

START_COUNT = 5


def is_start_successful(member):
    def has_exited_or_is_live():
        member_status = member.poll_status()
        return member_status.state == "live" if member_status else not member.is_running()

    member.restart(wait=False)
    wait_until(has_exited_or_is_live, "the member has exited or is live", timeout=300)
    return member.is_running()


@pytest.mark.parametrize("status", [500, 501])
def test_member_starts_although_most_probe_writes_fail(cluster, member, status):
    cluster.emulator.add_fault(
        "error", status=status, probability=0.7, operations=["put"], key_prefix="pool/pool/config"
    )

    results = [is_start_successful(member) for _ in range(START_COUNT)]
    assert all(results), results
