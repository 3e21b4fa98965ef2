"""A member that starts while the store refuses every write becomes live after the outage."""

import pytest

from harness import wait_until
from pool_checks import restore_fixture
from pool_objects import read_object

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


def test_delayed_probe_keeps_the_configuration_of_a_migrated_pool(start_cluster):
    cluster = start_cluster(initialize=False)
    restore_fixture(cluster, "format_v1")
    emulator, config_key = cluster.emulator, "restored/pool/config"
    delayed = cluster.create_member("delayed")
    conditional_puts = {"access_key": delayed.access_key, "operations": ["conditional_put"]}
    probe_puts = {"key_prefix": config_key, "max_count": 2, **conditional_puts}
    stall_id = emulator.add_fault("stall", delay_seconds=3, **probe_puts)
    emulator.add_fault("error", status=501, **probe_puts)
    # Keeps that member from repeating the migration.
    throttle_id = emulator.add_fault(
        "throttle", key_prefix="restored/pool/state", **conditional_puts
    )

    def get_affected_count(fault_id):
        return emulator.request_admin("GET", f"faults/{fault_id}")["affected_count"]

    delayed.start()
    wait_until(lambda: get_affected_count(stall_id), "the probe has begun")
    delayed.pause()
    cluster.start_member("writer")
    migrated_config = read_object(cluster, config_key)
    delayed.resume()
    wait_until(lambda: get_affected_count(throttle_id), "the probe has ended")

    assert read_object(cluster, config_key) == migrated_config
