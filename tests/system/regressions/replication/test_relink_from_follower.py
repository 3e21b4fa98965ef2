"""A relink from a follower reflects what that follower has shown."""

import pytest

from harness import wait_until
from pool_objects import get_head_key
from replication_support import (
    FILES,
    commit_operations,
    drop_member,
    insert_durable_replica,
    list_part_names,
)


@pytest.fixture
def target(cluster):
    return cluster.start_member("target")


def request_relink(target, part):
    relink = {"op": "relink", "source": "follower", "table": "events", "part": part}
    return commit_operations(target, [relink]).status


def wait_for_relink_status(target, part):
    """Returns the first HTTP status other than 503."""

    def try_relink():
        status = request_relink(target, part)
        return status != 503 and status

    return wait_until(try_relink, f"the relink of part={part} is committed or refused")


def test_relink_is_unproven_while_the_follower_refuses_the_table(start_cluster):
    cluster = start_cluster(lease_ttl="10s")
    writer, target = cluster.start_member("writer"), cluster.start_member("target")
    follower = cluster.start_member("follower", follow=["writer"])
    for part in ("p0", "p1"):
        insert_durable_replica(writer, follower, part)
    # The target learns the follower's address.
    assert wait_for_relink_status(target, "p0") == 200
    position = writer.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(follower, min_position=position) == ["merged", "p0"]
    follower.kill()
    writer.terminate()
    cluster.emulator.add_fault("throttle", key_prefix=get_head_key(cluster, "writer"))
    follower.restart()
    assert request_relink(target, "merged") in (200, 503)
    assert request_relink(target, "p1") in (404, 503)
    cluster.emulator.clear_faults()
    assert wait_for_relink_status(target, "merged") == 200


def test_relink_gets_the_pending_content_of_a_recreated_writer(cluster, member, target):
    follower = cluster.start_member("follower", follow=["writer"])
    insert_durable_replica(member, follower, "p1", {"data": b"old"})
    drop_member(cluster, member, "--discard-tables")
    member.restart(empty_disk=True)
    insert_durable_replica(member, follower, "other")
    position = member.client.insert_part("events", "p1", {"data": b"new"}).position
    assert follower.client.read_file("events", "p1", "data", min_position=position) == b"new"
    assert wait_for_relink_status(target, "p1") == 200
    assert target.client.read_file("events", "p1", "data") == b"new"


def start_follower_with_name_conflict(cluster, is_first_durable):
    """Returns a follower that shows two contents of the part "p1"."""
    first, second = cluster.start_member("first"), cluster.start_member("second")
    follower = cluster.start_member("follower", follow=["first", "second"])
    for writer in (first, second):
        insert_durable_replica(writer, follower, writer.name)
    if is_first_durable:
        insert_durable_replica(first, follower, "p1")
    else:
        position = first.client.insert_part("events", "p1", FILES).position
        assert "p1" in list_part_names(follower, min_position=position)
    position = second.client.insert_part("events", "p1", {"data": b"second"}).position
    assert "p1" in list_part_names(follower, min_position=position)
    return follower


@pytest.mark.parametrize("is_first_durable", [False, True])
def test_relink_fails_for_a_pending_name_conflict(cluster, target, is_first_durable):
    start_follower_with_name_conflict(cluster, is_first_durable)
    assert wait_for_relink_status(target, "p1") == 409


def test_relink_fails_for_a_pending_name_conflict_of_a_killed_follower(cluster, target):
    start_follower_with_name_conflict(cluster, is_first_durable=False).kill()
    # The status is 409 if the follower has committed both contents before the kill.
    assert request_relink(target, "p1") in (409, 503)
