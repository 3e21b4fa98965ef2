"""A definition with UNION, EXCEPT or INTERSECT keeps its behaviour when the agent loads it."""

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from known_bugs import xfail_known_bug
from promotion_support import start_server_pair

CONDITION = "id IN (SELECT 1 UNION ALL SELECT 2)"
CHECKED_COLUMNS = f"(id UInt64, CONSTRAINT known_id CHECK {CONDITION})"
DEFINITION_QUERY = "SELECT uuid, create_table_query FROM system.tables WHERE name = 'v'"


def create_view_with_column_list(server):
    create_tables(server, "t")
    run_statements(
        server,
        "CREATE TABLE d.totals (id UInt64, hits UInt64, note String DEFAULT 'x')"
        " ENGINE = SummingMergeTree ORDER BY id",
        "CREATE MATERIALIZED VIEW d.v TO d.totals (id UInt64, hits UInt64, note String)"
        f" AS SELECT id, 1 AS hits FROM d.t WHERE {CONDITION}",
        "INSERT INTO d.t SELECT 1 FROM numbers(999)",
    )


def check_next_insert(server, expected_hit_count):
    server.run_query("INSERT INTO d.t VALUES (1)")
    assert server.run_query("SELECT * FROM d.v FINAL") == [[1, expected_hit_count, "x"]]


@pytest.mark.parametrize("follow_rules", [["db1"], []], ids=["follower", "other_member"])
def test_view_keeps_its_columns_after_promotion_and_failback(fleet, follow_rules):
    db1, db2 = fleet.start_servers({"db1": [], "db2": follow_rules})
    create_view_with_column_list(db1)
    definition = db1.run_query(DEFINITION_QUERY)
    if follow_rules:
        wait_for_rows(db2, "SELECT hits FROM d.v FINAL", [[999]])
    db2.member.client.promote("db1")
    check_next_insert(db2, 1000)
    assert db2.run_query(DEFINITION_QUERY) == definition
    db1.member.client.promote("db2", failback=True)
    check_next_insert(db1, 1001)
    db1.restart()
    check_next_insert(db1, 1002)
    assert db1.run_query(DEFINITION_QUERY) == definition
    wait_for_rows(db2, "SELECT * FROM d.v FINAL", [[1, 1002, "x"]])


@pytest.mark.parametrize("statement", ["INSERT INTO d.t VALUES (1)", "DROP VIEW d.v"])
def test_view_keeps_its_columns_after_a_restore(fleet, statement):
    [writer] = fleet.start_servers({"writer": []})
    create_view_with_column_list(writer)
    writer.member.client.create_snapshot("nightly")
    writer.run_query(statement)
    fleet.cluster.run_cli("snapshot", "restore", "nightly", "--server", writer.member.url)
    check_next_insert(writer, 1000)


@pytest.mark.parametrize("follow_rules", [["db1"], []], ids=["follower", "other_member"])
def test_view_whose_source_has_a_new_column_runs_after_promotion(fleet, follow_rules):
    db1, db2 = fleet.start_servers({"db1": [], "db2": follow_rules})
    create_tables(db1, "t")
    run_statements(
        db1,
        f"CREATE MATERIALIZED VIEW d.v {MERGE_TREE} AS SELECT * FROM d.t WHERE {CONDITION}",
        "ALTER TABLE d.t ADD COLUMN extra UInt8",
    )
    if follow_rules:
        wait_for_rows(db2, "SELECT id FROM d.v", [])
    db2.member.client.promote("db1")
    db2.run_query("INSERT INTO d.t (id) VALUES (1), (3)")
    db1.member.client.promote("db2", failback=True)
    db1.run_query("INSERT INTO d.t (id) VALUES (2)")
    assert list_ids(db1, "v") == [1, 2]
    db1.run_query("DROP VIEW d.v SYNC")
    for server in (db1, db2):
        wait_for_rows(server, "SHOW TABLES FROM d", [["t"]])


@pytest.mark.parametrize("follow_rules", [["db1"], []], ids=["follower", "other_member"])
def test_tables_with_set_operations_accept_inserts_after_promotion(fleet, follow_rules):
    db1, db2 = fleet.start_servers({"db1": [], "db2": follow_rules})
    definitions = {
        "checked": f"{CHECKED_COLUMNS} ORDER BY id",
        "source": f"{CHECKED_COLUMNS} ORDER BY id",
        "log": f"{CHECKED_COLUMNS} ENGINE = Log SETTINGS disk = 'blobpool'",
        "expiring": "(id UInt64, day Date DEFAULT '2100-01-01') ORDER BY id"
        f" TTL day WHERE {CONDITION}",
    }
    create_tables(db1)
    for name, definition in definitions.items():
        run_statements(
            db1, f"CREATE TABLE d.{name} {definition}", f"INSERT INTO d.{name} (id) VALUES (1)"
        )
        if follow_rules:
            wait_for_rows(db2, f"SELECT id FROM d.{name}", [[1]])
    db1.run_query(f"CREATE MATERIALIZED VIEW d.v {MERGE_TREE} AS SELECT id FROM d.source")
    for old, new in ((db1, db2), (db2, db1)):
        new.member.client.promote(old.name)
        for name in definitions:
            new.run_query(f"INSERT INTO d.{name} (id) VALUES (2)")
        assert "VIOLATED_CONSTRAINT" in (find_error(new, "INSERT INTO d.checked VALUES (3)") or "")
    for server in (db1, db2):
        for name in definitions:
            wait_for_rows(server, f"SELECT sum(id) FROM d.{name}", [[5]])
        wait_for_rows(server, "SELECT sum(id) FROM d.v", [[4]])


def test_null_source_with_a_set_operation_accepts_inserts_after_promotion(fleet):
    db1, db2 = start_server_pair(fleet)
    run_statements(
        db1,
        "CREATE DATABASE d",
        f"CREATE TABLE d.t {CHECKED_COLUMNS} ENGINE = Null",
        f"CREATE MATERIALIZED VIEW d.v {MERGE_TREE} AS SELECT id FROM d.t",
    )
    db2.member.client.promote("db1")
    error = find_error(db2, "INSERT INTO d.t VALUES (1)")
    db2.restart()
    wait_for_rows(db2, "INSERT INTO d.t VALUES (2)", [])
    with xfail_known_bug("promoted_table_with_union_refuses_inserts"):
        assert error is None
