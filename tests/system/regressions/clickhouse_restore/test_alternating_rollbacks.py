"""Rollbacks alternate between a dropped writer's table and its successor of the same name."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, list_ids
from harness import wait_until


def create_table_with_parts(server, row_ids):
    run_statements(
        server,
        "CREATE DATABASE IF NOT EXISTS d",
        f"CREATE TABLE d.t {MERGE_TREE} SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0",
        *[f"INSERT INTO d.t VALUES ({row_id})" for row_id in row_ids],
    )


@pytest.mark.parametrize("intermediate_step", ["none", "truncate", "restore"])
def test_insert_after_alternating_rollbacks_keeps_every_restored_row(fleet, intermediate_step):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    client = spare.member.client
    create_table_with_parts(writer, [100, 101])
    wait_for_rows(spare, "SELECT count() FROM d.t", [[2]])
    client.create_snapshot("former")
    writer.stop_with_member()
    fleet.cluster.run_cli(
        "member", "drop", "writer", "--discard-tables", "--server", spare.member.url
    )
    writer.restart_with_member(empty_disk=True)
    create_table_with_parts(writer, [1])
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    client.promote("writer")
    client.create_snapshot("successor")

    # Each INSERT creates all_2_2_0, which is also the name of the former table's part with id=101.
    spare.run_query("INSERT INTO d.t VALUES (2)")
    client.restore_snapshot("former", table="d.t")
    assert list_ids(spare, "t") == [100, 101]
    client.restore_snapshot("successor", table="d.t")
    spare.run_query("INSERT INTO d.t VALUES (3)")
    assert list_ids(spare, "t") == [1, 3]
    if intermediate_step == "truncate":
        wait_until(
            lambda: not any(part.name.startswith("tmp_") for part in client.list_parts("d.t")),
            "the commit of the inserted part's rename",
        )
        spare.run_query("TRUNCATE TABLE d.t")
    elif intermediate_step == "restore":
        client.restore_snapshot("successor", table="d.t")
        assert list_ids(spare, "t") == [1]
    client.restore_snapshot("former", table="d.t")
    restored_ids = list_ids(spare, "t")
    spare.run_query("INSERT INTO d.t VALUES (102)")
    spare.stop_with_member()
    spare.restart_with_member()

    stored_ids = list_ids(spare, "t")
    assert (restored_ids, stored_ids) == ([100, 101], [100, 101, 102])
