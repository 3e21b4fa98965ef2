"""Statements that create or move a table's name after a promotion."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness.clickhouse import ClickHouseError

LOCAL_TABLE = "(id UInt64) ENGINE = Memory"


def test_promoted_table_is_exchanged_with_an_own_table(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "orders")
    create_tables(new, "staging")
    new.member.client.promote("old")
    run_statements(
        new,
        "INSERT INTO d.staging VALUES (1)",
        "EXCHANGE TABLES d.orders AND d.staging",
        "INSERT INTO d.orders VALUES (2)",
        "INSERT INTO d.staging VALUES (3)",
    )
    assert list_ids(new, "staging") == [3]
    wait_for_rows(old, "SELECT id FROM d.orders ORDER BY id", [[1], [2]])


def test_former_writer_names_local_tables_while_its_successor_is_down(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "pooled", "dropped")
    run_statements(old, "DROP TABLE d.dropped SYNC", f"CREATE TABLE d.local {LOCAL_TABLE}")
    new.member.client.promote("old")
    new.run_query(f"CREATE TABLE d.of_successor {LOCAL_TABLE}")
    new.run_query("INSERT INTO d.pooled VALUES (1)")
    wait_for_rows(old, "SELECT id FROM d.pooled", [[1]])
    new.member.kill()
    run_statements(
        old,
        f"CREATE OR REPLACE TABLE d.local {LOCAL_TABLE} AS SELECT 5 AS id",
        "RENAME TABLE d.local TO d.dropped",
        f"CREATE TABLE d.further {LOCAL_TABLE}",
    )
    assert list_ids(old, "dropped") == [5]
    with pytest.raises(ClickHouseError, match="not permitted"):
        old.run_query("RENAME TABLE d.further TO d.of_successor")
    new.restart_with_member()
    new.run_query("CREATE OR REPLACE TABLE d.pooled ORDER BY id AS SELECT 2 AS id")
    wait_for_rows(old, "SELECT id FROM d.pooled", [[2]])
