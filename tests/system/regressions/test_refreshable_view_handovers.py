"""Promotions and restores keep the rows of refreshable materialized views."""

from contextlib import suppress

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until
from known_bugs import xfail_known_bug
from promotion_support import start_server_pair, try_query

ID_QUERY = "SELECT id FROM d.view"


def create_refreshed_view(server, mode):
    run_statements(
        server,
        "CREATE DATABASE d",
        f"CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR {mode}"
        " ENGINE = MergeTree ORDER BY id AS SELECT 1 AS id",
    )
    wait_for_rows(server, ID_QUERY, [[1]])


def test_promotion_repeats_no_appending_refresh(fleet):
    db1, db2 = start_server_pair(fleet)
    create_refreshed_view(db1, "APPEND")
    wait_for_rows(db2, ID_QUERY, [[1]])
    db2.member.client.promote("db1")
    with suppress(TimeoutError):
        wait_until(lambda: try_query(db2, ID_QUERY) == [[1], [1]], "another refresh", timeout=10)
    rows = db2.run_query(ID_QUERY)
    with xfail_known_bug("promotion_repeats_appending_refresh", is_race=True):
        assert rows == [[1]]


def test_restore_succeeds_after_a_refresh(fleet):
    [server] = fleet.start_servers({"db1": []})
    create_refreshed_view(server, "")
    server.run_query("SYSTEM WAIT VIEW d.view")
    server.member.client.create_snapshot("nightly")
    run_statements(server, "SYSTEM REFRESH VIEW d.view", "SYSTEM WAIT VIEW d.view")
    command = ["snapshot", "restore", "nightly", "--server", server.member.url]
    result = fleet.cluster.run_cli(*command, check=False)
    with xfail_known_bug("refresh_prevents_restore", is_race=True):
        assert result.returncode == 0
