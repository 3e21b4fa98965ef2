"""A rename that waits in the mount does not hold the kernel's rename mutex of the whole mount."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import find_error, find_problem, run_statements, wait_for_rows
from harness import wait_until

TABLE_CLAUSES = "ENGINE = MergeTree ORDER BY number AS SELECT * FROM numbers(100)"
QUERY = "SELECT sum(number) FROM b.events"
STATEMENT_TIMEOUT_SECONDS = 120


def create_databases(server, writer_of_b):
    run_statements(
        server,
        "CREATE DATABASE a",
        f"CREATE TABLE a.source {TABLE_CLAUSES}",
        "CREATE MATERIALIZED VIEW a.view ENGINE = MergeTree ORDER BY number"
        " AS SELECT * FROM a.source",
    )
    run_statements(
        writer_of_b,
        "CREATE DATABASE b",
        f"CREATE TABLE b.old {TABLE_CLAUSES}",
        f"CREATE TABLE b.events {TABLE_CLAUSES}",
    )
    wait_for_rows(server, QUERY, [[4950]])
    wait_for_rows(server, "SELECT count() FROM b.old", [[100]])


def wait_for_blocked_call(server):
    wait_until(lambda: find_problem(server, "mount_calls_blocked"), "a call waits for the store")


@pytest.mark.parametrize("restarts_member", [False, True])
@pytest.mark.parametrize("statement", ["DROP VIEW a.view SYNC", "DROP DATABASE a"])
def test_drop_that_waits_for_the_store_blocks_no_other_database(fleet, statement, restarts_member):
    [server] = fleet.start_servers({"writer": []})
    create_databases(server, server)
    with ThreadPoolExecutor() as executor:
        with fleet.cluster.emulator.inject_fault("throttle"):
            reply = executor.submit(server.run_query, statement)
            wait_for_blocked_call(server)
            error = find_error(server, "DROP TABLE b.old", STATEMENT_TIMEOUT_SECONDS)
            assert "Resource temporarily unavailable" in error or "CANCELLED" in error
            assert server.run_query(QUERY, STATEMENT_TIMEOUT_SECONDS) == [[4950]]
            assert not reply.done()
            if restarts_member:
                server.member.kill()
        if restarts_member:
            server.member.restart(keep_mount=True)
        reply.result()
    server.restart_with_member(empty_disk=True)
    assert (
        server.run_query(
            "SELECT name FROM system.tables WHERE name LIKE '%view' AND database = 'a'"
        )
        == []
    )
    assert server.run_query(QUERY) == [[4950]]


def test_drop_that_waits_for_the_store_blocks_no_followed_database(fleet):
    server, other = fleet.start_servers({"server": ["other"], "other": []})
    create_databases(server, other)
    with ThreadPoolExecutor() as executor:
        with fleet.cluster.emulator.inject_fault("throttle", access_key=server.member.access_key):
            reply = executor.submit(server.run_query, "DROP VIEW a.view SYNC")
            wait_for_blocked_call(server)
            error = find_error(server, "DROP TABLE b.old", STATEMENT_TIMEOUT_SECONDS)
            assert "Read-only file system" in error
            assert server.run_query(QUERY, STATEMENT_TIMEOUT_SECONDS) == [[4950]]
            assert not reply.done()
        reply.result()
