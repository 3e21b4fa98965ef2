"""Rollbacks alternate between a dropped writer's table and its successor of the same name."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, list_ids
from known_bugs import xfail_known_bug


def create_table_with_parts(server, row_ids):
    run_statements(
        server,
        "CREATE DATABASE IF NOT EXISTS d",
        f"CREATE TABLE d.t {MERGE_TREE} SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0",
        *[f"INSERT INTO d.t VALUES ({row_id})" for row_id in row_ids],
    )


def test_insert_after_alternating_rollbacks_keeps_every_restored_row(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    client = spare.member.client
    create_table_with_parts(writer, [100, 101])
    wait_for_rows(spare, "SELECT count() FROM d.t", [[2]])
    client.create_snapshot("former")
    writer.stop_with_member()
    fleet.cluster.run_cli("member", "drop", "writer", "--server", spare.member.url)
    writer.restart_with_member(empty_disk=True)
    create_table_with_parts(writer, [1])
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    client.promote("writer")
    client.create_snapshot("successor")

    # Each INSERT creates all_2_2_0, which is also the name of the former table's part with id=101.
    spare.run_query("INSERT INTO d.t VALUES (2)")
    client.restore_snapshot("former", table="d.t")
    client.restore_snapshot("successor", table="d.t")
    spare.run_query("INSERT INTO d.t VALUES (3)")
    client.restore_snapshot("former", table="d.t")
    restored_ids = list_ids(spare, "t")
    spare.run_query("INSERT INTO d.t VALUES (102)")
    spare.stop_with_member()
    spare.restart_with_member()

    stored_ids = list_ids(spare, "t")
    with xfail_known_bug("alternating_rollbacks_lose_part", is_race=True):
        assert (restored_ids, stored_ids) == ([100, 101], [100, 101, 102])
