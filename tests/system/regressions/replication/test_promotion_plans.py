"""Which tables a promotion moves, and that it ends for any number of tables."""

import os

import pytest

from blobpool import ConflictError
from harness import map_in_parallel, wait_until
from replication_support import FILES, commit_operations, list_part_names


def test_full_promotion_after_partial_one_covers_later_tables(cluster):
    old_writer, new_writer = cluster.start_member("db1"), cluster.start_member("db2")
    old_writer.client.insert_part("events_1", "p1", FILES)
    new_writer.client.promote("db1", table="events_*")
    term = new_writer.client.promote("db1").term
    with pytest.raises(ConflictError, match="db2"):
        old_writer.client.insert_part("logs", "p1", FILES)
    assert new_writer.client.promote("db1").term == term


def test_failback_returns_only_tables_taken_from_requester(cluster):
    writers = [cluster.start_member(name) for name in ("db1", "db2")]
    spare = cluster.start_member("spare", follow=["db*"])
    for writer in writers:
        writer.client.insert_part(f"{writer.name}_table", "p1", FILES)
        spare.client.promote(writer.name)
    for writer in writers:
        assert writer.client.promote("spare", failback=True).tables == [f"{writer.name}_table"]


def test_failover_takes_unfollowed_tables(cluster):
    writer = cluster.start_member("db1")
    spare = cluster.start_member("db2", follow=["db1:events"], arguments=["--failover-for", "db1"])
    writer.client.insert_part("logs", "p1", FILES)
    writer.kill()
    wait_until(lambda: spare.is_ready("write=logs"), "db2 writes table=logs")
    assert list_part_names(spare, "logs") == ["p1"]


def promote_each_table(old_writer, new_writer, table_count):
    tables = [f"{old_writer.name}_table{index}" for index in range(table_count)]
    map_in_parallel(lambda table: old_writer.client.insert_part(table, "p1", FILES), tables)
    for table in tables:
        new_writer.client.promote(old_writer.name, table=table)


def test_member_starts_after_chained_single_table_promotions(cluster):
    writers = [cluster.start_member(f"db{index}") for index in range(4)]
    writers[0].client.insert_part("events", "p1", FILES)
    for index in range(3):
        promote_each_table(writers[index], writers[index + 1], table_count=40)
    writers[0].kill()
    writers[0].restart()
    assert list_part_names(writers[0]) == ["p1"]


@pytest.mark.long
def test_failback_of_many_single_table_promotions_ends(start_cluster):
    cluster = start_cluster(lease_ttl="20s")
    first_writer, second_writer = cluster.start_member("db1"), cluster.start_member("db2")
    promote_each_table(first_writer, second_writer, table_count=450)
    client = first_writer.make_client(retry_timeout=60)
    assert len(client.promote("db2", failback=True).tables) == 450
    assert client.get_status().lease_lapse_count == 0


def test_promotion_ends_after_many_dropped_tables(cluster):
    seed, old_writer = cluster.start_member("seed"), cluster.start_member("db1")
    new_writer = cluster.start_member("db2", follow=["db1"])
    seed.client.insert_part("events", "p", FILES)
    name = {"table": "events", "part": "p"}
    for batch_index in range(12):
        # Random names defeat the compression of the peer message.
        tables = [os.urandom(500).hex() for _ in range(1000)]
        operations = []
        for table in tables:
            operations.append({"op": "relink", "source": "seed", **name})
            operations.append({"op": "rename", "to_table": table, "to_part": "p", **name})
        assert commit_operations(old_writer, operations).status == 200, batch_index
        drops = [{"op": "drop", "table": table, "part": "p"} for table in tables]
        assert commit_operations(old_writer, drops).status == 200, batch_index
    position = old_writer.client.insert_part("events", "p", FILES).position
    new_writer.client.list_tables(min_position=position)
    assert new_writer.make_client(retry_timeout=30).promote("db1").tables == ["events"]
