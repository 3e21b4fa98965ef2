"""Promotions and restores keep the rows of refreshable materialized views."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from promotion_support import start_server_pair

ID_QUERY = "SELECT id FROM d.view"


def create_refreshed_view(server, mode):
    run_statements(
        server,
        "CREATE DATABASE d",
        f"CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR {mode}"
        " ENGINE = MergeTree ORDER BY id AS SELECT 1 AS id",
    )
    wait_for_rows(server, ID_QUERY, [[1]])


@pytest.mark.parametrize(
    "clauses",
    [
        "APPEND ENGINE = MergeTree ORDER BY id",
        "APPEND TO d.target DEFINER = default SQL SECURITY DEFINER COMMENT 'yearly'",
        "SETTINGS refresh_retries = 1 APPEND TO d.target SQL SECURITY NONE",
    ],
)
def test_promotion_repeats_no_appending_refresh(fleet, clauses):
    db1, db2 = start_server_pair(fleet)
    run_statements(
        db1,
        "CREATE DATABASE d",
        "CREATE TABLE d.target (id UInt8) ORDER BY id",
        f"CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR {clauses} AS SELECT 1 AS id",
    )
    wait_for_rows(db2, ID_QUERY, [[1]])
    db2.member.client.promote("db1")
    schedule_query = (
        "SELECT status, next_refresh_time > now() + INTERVAL 1 DAY"
        " FROM system.view_refreshes WHERE view = 'view'"
    )
    wait_for_rows(db2, schedule_query, [["Scheduled", 1]])
    assert db2.run_query(ID_QUERY) == [[1]]
    run_statements(db2, "SYSTEM REFRESH VIEW d.view", "SYSTEM WAIT VIEW d.view")
    assert db2.run_query(ID_QUERY) == [[1], [1]]


def test_restore_succeeds_after_a_refresh(fleet):
    [server] = fleet.start_servers({"db1": []})
    create_refreshed_view(server, "")
    server.run_query("SYSTEM WAIT VIEW d.view")
    server.member.client.create_snapshot("nightly")
    run_statements(server, "SYSTEM REFRESH VIEW d.view", "SYSTEM WAIT VIEW d.view")
    command = ["snapshot", "restore", "nightly", "--server", server.member.url]
    fleet.cluster.run_cli(*command)
    run_statements(server, "SYSTEM REFRESH VIEW d.view", "SYSTEM WAIT VIEW d.view")
    rows = server.run_query("SELECT * FROM d.view")
    server.restart_with_member()
    assert rows
    wait_for_rows(server, "SELECT * FROM d.view", rows)
