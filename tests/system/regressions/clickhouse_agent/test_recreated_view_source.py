"""No acknowledged INSERT skips a materialized view whose source was absent at a promotion."""

import contextlib

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness.clickhouse import ClickHouseError

VIEW_ROW = "FROM system.tables WHERE database = 'd' AND name = 'view'"


@pytest.mark.parametrize(
    ("definition", "pattern"),
    [(MERGE_TREE, "d.target"), ("(id UInt64) ENGINE = Memory", "*")],
    ids=["pooled", "local"],
)
def test_insert_into_a_recreated_source_fails_or_reaches_the_view(fleet, definition, pattern):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_tables(writer, "target")
    run_statements(
        writer,
        f"CREATE TABLE d.source {definition}",
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
        "INSERT INTO d.source VALUES (1)",
        "DROP TABLE d.source SYNC",
    )
    wait_for_rows(spare, "SELECT id FROM d.target", [[1]])
    arguments = ("--server", spare.member.url, "--from", "writer", "--table", pattern)
    uuid = writer.fetch_value(f"SELECT uuid {VIEW_ROW}")
    fleet.cluster.run_cli("promote", *arguments)
    wait_for_rows(writer, f"SELECT uuid != '{uuid}' {VIEW_ROW}", [[1]])
    expected_ids = [1]
    with contextlib.suppress(ClickHouseError):
        writer.run_query(f"CREATE TABLE d.source {definition}")
        writer.run_query("INSERT INTO d.source VALUES (2)")
        expected_ids.append(2)
    assert list_ids(spare, "target") == expected_ids


def test_promotion_drops_a_replaced_view_of_an_absent_source(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_tables(writer, "source", "target")
    run_statements(
        writer,
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
        "DROP TABLE d.source SYNC",
    )
    wait_for_rows(spare, "SHOW TABLES FROM d", [["target"], ["view"]])
    writer.run_query("ALTER TABLE d.target MODIFY COMMENT 'reloaded'")
    wait_for_rows(spare, "EXISTS DATABASE `.blobpool`", [[1]])
    # A reload of the view leaves such a table until the agent's next audit.
    uuid = "b10b9001-1111-4111-8111-111111111111"
    spare.run_query(
        f"ATTACH MATERIALIZED VIEW `.blobpool`.`.{uuid}` UUID '{uuid}' TO d.target (id UInt64)"
        " AS SELECT throwIf(1) FROM d.source"
    )
    spare.member.client.promote("writer")
    run_statements(spare, f"CREATE TABLE d.source {MERGE_TREE}", "INSERT INTO d.source VALUES (1)")
    assert list_ids(spare, "target") == [1]


def test_follower_cannot_reuse_the_name_of_a_views_dropped_source(fleet):
    writer, follower = fleet.start_servers({"writer": [], "follower": ["writer"]})
    create_tables(writer, "source", "target")
    run_statements(
        writer,
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
        "DROP TABLE d.source SYNC",
    )
    wait_for_rows(follower, "SHOW TABLES FROM d", [["target"], ["view"]])
    with pytest.raises(ClickHouseError, match="Read-only file system"):
        create_tables(follower, "source")
    assert "would skip the materialized view=d.view" in follower.member.read_log()
    create_tables(writer, "source")
    writer.run_query("INSERT INTO d.source VALUES (1)")
    wait_for_rows(follower, "SELECT id FROM d.target", [[1]])
