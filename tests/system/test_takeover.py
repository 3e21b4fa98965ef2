"""A namespace has one live writer, whichever way its holder stops."""

import pytest

from blobpool import TransientError
from harness import make_part_files, wait_until
from pool_checks import assert_members_hold, wait_for_parts

FILES_BY_PART = {("events", "first"): make_part_files("first")}


def start_holder_and_standby(cluster):
    holder = cluster.start_member("writer")
    holder.client.insert_part("events", "first", FILES_BY_PART["events", "first"])
    return holder, cluster.start_member("writer", state="standby")


def assert_refuses_requests(member):
    client = member.make_client(retry_timeout=0)
    with pytest.raises(TransientError, match="not_mounted"):
        client.insert_part("events", "refused", make_part_files("refused"))
    with pytest.raises(TransientError, match="not_mounted"):
        client.list_parts("events")


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
def test_standby_takes_over_with_every_acknowledged_part(any_store_cluster, stop_method):
    holder, standby = start_holder_and_standby(any_store_cluster)
    follower = any_store_cluster.start_member("follower", follow=["writer"])
    assert_refuses_requests(standby)
    holder_epoch = holder.client.get_status().epoch

    getattr(holder, stop_method)()

    assert standby.wait_until_live().epoch > holder_epoch
    assert_members_hold([standby], FILES_BY_PART)
    standby.client.insert_part("events", "second", make_part_files("second"))
    wait_for_parts(follower, [("events", "first"), ("events", "second")])


def test_holder_that_was_paused_past_its_lease_becomes_the_standby(any_store_cluster):
    holder, standby = start_holder_and_standby(any_store_cluster)

    holder.pause()
    standby.wait_until_live()
    holder.resume()

    assert_refuses_requests(holder)
    assert holder.wait_for_state("standby").lease_lapse_count == 1
    assert_members_hold([standby], FILES_BY_PART)


@pytest.mark.parametrize("stop_method", ["kill", "pause"])
def test_successor_takes_over_long_before_the_lease_ends(start_cluster, stop_method):
    cluster = start_cluster(lease_ttl="10m")
    holder = cluster.start_member("writer")
    holder.client.insert_part("events", "first", FILES_BY_PART["events", "first"])
    standby = cluster.start_member(
        "writer", state="standby", arguments=["--takeover-timeout", "6s"]
    )
    wait_until(lambda: holder.client.get_status().has_successor, "the head names the standby")

    getattr(holder, stop_method)()

    standby.wait_until_live()
    assert_members_hold([standby], FILES_BY_PART)
    if stop_method == "pause":
        holder.resume()
        assert_refuses_requests(holder)
        holder.wait_for_state("standby")


def test_restart_on_the_same_disk_does_not_wait_for_the_lease(start_cluster):
    writer = start_cluster(lease_ttl="10m").start_member("writer")
    writer.client.insert_part("events", "first", FILES_BY_PART["events", "first"])

    writer.restart()

    assert_members_hold([writer], FILES_BY_PART)


def test_member_remounts_after_an_outage_longer_than_its_lease(cluster, member):
    member.client.insert_part("events", "first", FILES_BY_PART["events", "first"])

    with cluster.emulator.inject_fault("throttle"):
        wait_until(lambda: member.client.get_status().state != "live", "the lease lapses")
        assert_refuses_requests(member)

    assert member.wait_until_live().lease_lapse_count >= 1
    assert_members_hold([member], FILES_BY_PART)
