"""A promotion from a dropped member removes no acknowledged part from its other followers."""

from contextlib import suppress

from blobpool import ConflictError
from known_bugs import xfail_known_bug
from replication_support import FILES, drop_member, insert_durable_replica, list_part_names


def test_reader_keeps_part_whose_replica_the_new_writer_has_dropped(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    writer = cluster.start_member("writer")
    spare = cluster.start_member("spare", follow=["writer"])
    reader = cluster.start_member("reader", follow=["writer"])
    insert_durable_replica(writer, spare, "p1")
    position = writer.client.insert_part("events", "p2", FILES).position
    spare.client.drop_part("events", "p1")
    assert list_part_names(reader, min_position=position) == ["p1", "p2"]
    drop_member(cluster, writer)
    with suppress(ConflictError):
        spare.client.promote("writer")
        position = spare.client.insert_part("events", "p3", FILES).position
        reader.client.list_parts("events", min_position=position)
    part_names = list_part_names(reader)
    with xfail_known_bug("promotion_after_member_drop_deletes_part"):
        assert "p1" in part_names
