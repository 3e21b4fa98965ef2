"""A promotion from a dropped or damaged member removes no part from its other followers."""

import random

import pytest

from blobpool import ConflictError, Relink, Rename
from harness import POOL_PREFIX, wait_until
from pool_objects import flip_bit, get_head_key, get_member_info, inspect_object
from replication_support import (
    FILES,
    commit_operations,
    drop_member,
    insert_durable_replica,
    list_part_names,
)


@pytest.mark.parametrize("round_count", [0, 7])
def test_reader_keeps_part_whose_replica_the_new_writer_has_dropped(start_cluster, round_count):
    cluster = start_cluster(gc_grace="1s" if round_count else "10m")
    writer = cluster.start_member("writer")
    spare = cluster.start_member("spare", follow=["writer"])
    reader = cluster.start_member("reader", follow=["writer"])
    insert_durable_replica(writer, spare, "p1")
    position = writer.client.insert_part("events", "p2", FILES).position
    spare.client.drop_part("events", "p1")
    assert list_part_names(reader, min_position=position) == ["p1", "p2"]
    drop_member(cluster, writer)
    for _ in range(round_count):
        spare.client.collect_garbage()
    with pytest.raises(ConflictError, match="part=p1, which member=reader still has"):
        spare.client.promote("writer")
    relink = {"op": "relink", "source": "reader", "table": "events", "part": "p1"}
    # The reader's own ref may not be durable yet.
    wait_until(lambda: commit_operations(spare, [relink]).status == 200, "p1 is relinked")
    spare.client.promote("writer")
    position = spare.client.insert_part("events", "p3", FILES).position
    assert list_part_names(reader, min_position=position) == ["p1", "p2", "p3"]


def drop_replica_on_spare(cluster, part_names):
    """Returns a writer and two followers. Of `part_names`, the spare has dropped "p1"."""
    writer = cluster.start_member("writer")
    spare = cluster.start_member("spare", follow=["writer"])
    reader = cluster.start_member("reader", follow=["writer"])
    for part in part_names:
        position = writer.client.insert_part("events", part, FILES).position
    for follower in (spare, reader):
        assert list_part_names(follower, min_position=position) == part_names
    spare.client.drop_part("events", "p1")
    # A shutdown makes the reader's relinks durable.
    reader.terminate()
    reader.restart()
    return writer, spare, reader


def test_promotion_is_refused_if_the_new_writer_has_dropped_the_whole_table(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    writer, spare, _ = drop_replica_on_spare(cluster, ["p1"])
    drop_member(cluster, writer)
    with pytest.raises(ConflictError, match="part=p1, which member=reader still has"):
        spare.client.promote("writer")


def test_reader_keeps_part_of_the_predecessor_of_a_recreated_writer(cluster):
    writer, spare, reader = drop_replica_on_spare(cluster, ["p1", "p2"])
    drop_member(cluster, writer)
    writer.restart(empty_disk=True)
    writer.client.insert_part("events", "p3", FILES)
    with pytest.raises(ConflictError, match="part=p1, which member=reader still has"):
        spare.client.promote("writer")
    relink = {"op": "relink", "source": "reader", "table": "events", "part": "p1"}
    wait_until(lambda: commit_operations(spare, [relink]).status == 200, "p1 is relinked")
    spare.client.promote("writer")
    position = spare.client.insert_part("events", "p4", FILES).position
    assert list_part_names(reader, min_position=position) == ["p1", "p2", "p3", "p4"]


def test_promotion_from_a_damaged_writer_is_refused_after_a_replica_drop(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    writer, spare, reader = drop_replica_on_spare(cluster, ["p1", "p2"])
    log_prefix = f"{POOL_PREFIX}/logs/{get_member_info(cluster, 'writer')['namespace_id']}/"

    def extend_log():
        """Returns a position if the head names a log object."""
        names = [random.randbytes(500).hex() for _ in range(256)]
        writer.client.insert_part("other", names[0], FILES)
        relink = Relink("writer", "other", names[0])
        renames = [Rename("other", names[0], "other", name) for name in names[1:]]
        writer.client.commit_transaction([step for rename in renames for step in (rename, relink)])
        position = writer.client.drop_part("other", names[0])
        head = inspect_object(cluster, get_head_key(cluster, "writer"))
        return any(key[-16:] in head for key in cluster.store.list_objects(log_prefix)) and position

    position = wait_until(extend_log, "the writer has a log object")
    for follower in (spare, reader):
        list_part_names(follower, min_position=position)
    reader.terminate()
    for key in cluster.store.list_objects(log_prefix):
        flip_bit(cluster, key)
    with pytest.raises(ConflictError, match="has dropped its replica of table=events part=p1"):
        spare.client.promote("writer")
