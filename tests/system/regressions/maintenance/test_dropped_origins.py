"""Listings, the change feed and the status agree after an origin has been dropped or replaced."""

from raw_api import send_request
from replication_support import (
    drop_member,
    get_feed_position,
    insert_durable_replica,
    list_part_names,
)


def test_change_feed_continues_when_member_drop_resolves_conflict(cluster):
    origins = {size: cluster.start_member(f"db{size}") for size in (1, 2)}
    follower = cluster.start_member("follower", follow=["db*"])
    for size, origin in origins.items():
        insert_durable_replica(origin, follower, "p1", {"data": b"x" * size})

    def get_document(target):
        return send_request(follower, "GET", target).document

    def get_part_size():
        return get_document("/v1/tables/events/parts")["parts"][0]["bytes"]

    old_position, old_size = get_feed_position(follower), get_part_size()
    drop_member(cluster, origins[old_size], "--discard-tables")
    assert get_part_size() != old_size
    assert get_document(f"/v1/changes?after={old_position}&timeout=0")["transactions"]
    assert get_document("/v1/tables")["tables"][0]["bytes"] == get_part_size()


def test_drop_after_promotion_keeps_other_origins_content(cluster):
    old_writer, new_writer = cluster.start_member("db1"), cluster.start_member("db2")
    old_writer.client.insert_part("events", "p1", {"data": b"old"})
    new_writer.client.insert_part("events", "p1", {"data": b"new"})
    new_writer.client.promote("db1")
    new_writer.client.drop_part("events", "p1")
    assert list_part_names(new_writer) == ["p1"]
