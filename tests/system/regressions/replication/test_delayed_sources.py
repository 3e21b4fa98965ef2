"""A throttled or delayed source causes no stale answer or lost write, and blocks no other table."""

from contextlib import suppress

import pytest

from blobpool import ConflictError
from harness import POOL_PREFIX, map_in_parallel, wait_until
from pool_objects import get_head_key, get_member_info
from raw_api import send_request
from replication_support import FILES, insert_durable_replica, list_part_names

MERGED_PART_PATH = "/v1/tables/events/parts/merged"


@pytest.fixture
def stale_follower(cluster, member):
    """It has listed the merge of events/p1, has lost it in a crash, and cannot read its source."""
    follower = cluster.start_member("follower", follow=["writer:events"])
    head_key = get_head_key(cluster, "writer")
    insert_durable_replica(member, follower, "p1")
    cluster.emulator.add_fault("throttle", access_key="follower", operations=["put"])
    position = member.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(follower, min_position=position) == ["merged"]
    follower.kill()
    cluster.emulator.clear_faults()
    cluster.emulator.add_fault("throttle", key_prefix=head_key, access_key="follower")
    follower.restart()
    assert send_request(follower, "GET", MERGED_PART_PATH).status == 503
    return follower


def test_snapshot_does_not_save_a_stale_table(cluster, stale_follower):
    status = send_request(stale_follower, "PUT", "/v1/snapshots/nightly?table=events").status
    cluster.emulator.clear_faults()
    assert status == 503 or list_part_names(stale_follower, snapshot="nightly") == ["merged"]


def test_member_serves_its_own_table_while_a_source_log_is_throttled(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    follower.client.insert_part("own", "p1", FILES)
    follower.terminate()
    map_in_parallel(
        lambda index: writer.client.insert_part("events", f"p{index}", {"data": b"%d" % index}),
        range(1500),
    )
    writer.terminate()
    log_prefix = f"{POOL_PREFIX}/logs/{get_member_info(cluster, 'writer')['namespace_id']}"
    with cluster.emulator.inject_fault("throttle", key_prefix=log_prefix, access_key="follower"):
        follower.restart(wait=False)
        with suppress(TimeoutError):
            follower.wait_until_live(45)
        status = send_request(follower, "GET", "/v1/tables/own/parts/p1").status
    assert status == 200


def test_repeated_insert_survives_an_earlier_drop_on_another_member(cluster):
    first = cluster.start_member("first", follow=["relay"])
    second = cluster.start_member("second", follow=["first"])
    relay = cluster.start_member("relay", follow=["second"])
    position = first.client.insert_part("events", "p1", FILES).position
    assert list_part_names(relay, min_position=position) == ["p1"]
    relay.terminate()
    with pytest.raises(ConflictError, match="member=first"):
        second.client.drop_part("events", "p1")
    second.client.insert_part("markers", "after_drop", FILES)
    first.client.insert_part("events", "p1", FILES)
    relay.restart()
    wait_until(lambda: list_part_names(first, "markers"), "member=first has applied the marker")
    assert list_part_names(first) == ["p1"]
