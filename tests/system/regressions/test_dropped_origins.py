"""Listings, the change feed and the status agree on content that has yielded to another origin."""

from harness import wait_until
from raw_api import list_problem_kinds, send_request
from replication_support import (
    FILES,
    drop_member,
    get_feed_position,
    insert_durable_replica,
    list_part_names,
)


def test_change_feed_ends_when_member_drop_resolves_conflict(cluster):
    origins = {size: cluster.start_member(f"db{size}") for size in (1, 2)}
    follower = cluster.start_member("follower", follow=["db*"])
    for size, origin in origins.items():
        insert_durable_replica(origin, follower, "p1", {"data": b"x" * size})

    def get_document(target):
        return send_request(follower, "GET", target).document

    def get_part_size():
        return get_document("/v1/tables/events/parts")["parts"][0]["bytes"]

    old_position, old_size = get_feed_position(follower), get_part_size()
    drop_member(cluster, origins[old_size])
    wait_until(lambda: get_part_size() != old_size, "the remaining content is listed")
    for position, status in [(old_position, 404), (get_feed_position(follower), 200)]:
        reply = send_request(follower, "GET", f"/v1/changes?after={position}&timeout=0")
        assert reply.status == status
    assert get_document("/v1/tables")["tables"][0]["bytes"] == get_part_size()


def replace_part_of_predecessor(cluster, writer):
    """Returns a follower that has events/p1 from two namespaces of `writer`."""
    follower = cluster.start_member("follower", follow=[writer.name])
    insert_durable_replica(writer, follower, "p1", {"data": b"old"})
    drop_member(cluster, writer)
    writer.restart(empty_disk=True)
    position = writer.client.insert_part("events", "p1", {"data": b"new"}).position
    assert list_part_names(follower, min_position=position) == ["p1"]
    assert follower.client.read_file("events", "p1", "data") == b"new"
    return follower


def test_predecessors_part_is_no_conflict_after_promotion(cluster, member):
    follower = replace_part_of_predecessor(cluster, member)
    follower.client.promote(member.name)
    assert "name_conflicts" not in list_problem_kinds(follower)
    follower.client.create_snapshot("nightly")


def test_predecessors_part_stays_absent_after_merge(cluster, member):
    follower = replace_part_of_predecessor(cluster, member)
    position = member.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(follower, min_position=position) == ["merged"]


def test_drop_after_promotion_keeps_other_origins_content(cluster):
    old_writer, new_writer = cluster.start_member("db1"), cluster.start_member("db2")
    old_writer.client.insert_part("events", "p1", {"data": b"old"})
    new_writer.client.insert_part("events", "p1", {"data": b"new"})
    new_writer.client.promote("db1")
    new_writer.client.drop_part("events", "p1")
    assert list_part_names(new_writer) == ["p1"]


def test_promotion_applies_log_of_dropped_writer(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    writer = cluster.start_member("writer")
    relay = cluster.start_member("relay", follow=["writer"])
    spare = cluster.start_member("spare", follow=["relay"])
    insert_durable_replica(writer, spare, "p1")
    relay.terminate()
    writer.client.insert_part("events", "merged", FILES, replace=["p1"])
    drop_member(cluster, writer)
    spare.client.promote("writer")
    assert list_part_names(spare) == ["merged"]
