"""A promotion from a dropped member removes no acknowledged part from its other followers."""

import pytest

from blobpool import ConflictError
from harness import wait_until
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
