"""The member's next process completes a promotion, demotion or restore in a running ClickHouse."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
import urllib3

from clickhouse_checks import run_statements, summarize_server, wait_for_rows, wait_for_summary
from harness import wait_until

pytestmark = pytest.mark.fleet

TABLES = [f"d.t{index}" for index in range(6)]
UUID_QUERY = "SELECT uuid FROM system.tables WHERE database = 'd' AND name LIKE 't%' ORDER BY 1"
SWAP_TABLE_QUERY = "SELECT name FROM system.tables WHERE name LIKE '.%' AND name NOT LIKE '.inner%'"


@pytest.fixture
def servers(fleet):
    old, new = fleet.start_servers({"old": ["new"], "new": ["old"]})
    old.run_query("CREATE DATABASE d")
    for table in TABLES:
        run_statements(
            old,
            f"CREATE TABLE {table} (id UInt8) ORDER BY id",
            f"CREATE TABLE {table}_copy AS {table}",
            f"CREATE MATERIALIZED VIEW {table}_view TO {table}_copy AS SELECT id FROM {table}",
            f"CREATE MATERIALIZED VIEW {table}_inner ORDER BY id AS SELECT id FROM {table}",
            f"INSERT INTO {table} VALUES (1)",
        )
    wait_for_summary(new, summarize_server(old))
    return old, new


@contextmanager
def run_selects(server, tables=TABLES):
    """No SELECT may fail, or lack the first row."""
    is_stopped = threading.Event()

    def repeat_selects():
        while not is_stopped.wait(0.02):
            for table in tables:
                assert server.fetch_value(f"SELECT countIf(id = 1) FROM {table}") == 1

    with ThreadPoolExecutor() as executor:
        result = executor.submit(repeat_selects)
        try:
            yield
        finally:
            is_stopped.set()
        result.result()


def run_command_with_kills(fleet, server, *arguments):
    """Kills the member of `server` three times, after the first exchange of a table."""
    uuids = server.run_query(UUID_QUERY)
    with ThreadPoolExecutor() as executor:
        command = executor.submit(fleet.cluster.run_cli, *arguments, "--retry-timeout", "90s")
        wait_until(lambda: server.run_query(UUID_QUERY) != uuids or command.done(), "an exchange")
        for _ in range(3):
            server.member.restart(keep_mount=True)
        command.result()


def check_writer(writer, follower, expected_sum):
    for table in TABLES:
        wait_until(lambda: writer.member.is_ready(f"write={table}"), f"{table} is writable")  # noqa: B023
        writer.run_query(f"INSERT INTO {table} VALUES (2)")
        for suffix in ("", "_copy", "_inner"):
            assert writer.fetch_value(f"SELECT sum(id) FROM {table}{suffix}") == expected_sum
    wait_for_summary(follower, summarize_server(writer))
    for server in (writer, follower):
        wait_for_rows(server, SWAP_TABLE_QUERY, [])
        assert server.member.read_log().count("directory_mounted") == 1


@pytest.mark.parametrize("killed_index", [0, 1], ids=["demotion", "promotion"])
def test_kills_during_a_handover_fail_no_select(fleet, servers, killed_index):
    old, new = servers
    with run_selects(servers[killed_index]):
        run_command_with_kills(
            fleet, servers[killed_index], "promote", "--from", "old", "--server", new.member.url
        )
        check_writer(new, old, expected_sum=3)


def test_writer_that_was_replaced_while_its_member_was_stopped_follows(fleet, servers):
    old, new = servers
    old.run_query("CREATE TABLE d.dropped ORDER BY id AS SELECT 1 AS id")
    with run_selects(old):
        old.member.terminate()
        fleet.cluster.run_cli("promote", "--from", "old", "--server", new.member.url)
        new.run_query("DROP TABLE d.dropped SYNC")
        for table in TABLES:
            run_statements(new, f"INSERT INTO {table} VALUES (4)", f"OPTIMIZE TABLE {table} FINAL")
        old.member.restart(keep_mount=True)
        check_writer(new, old, expected_sum=7)


def test_failback_to_a_starting_member_fails_no_select(fleet):
    old, new = fleet.start_servers({"old": ["new"], "new": ["old"]})
    old.run_query("CREATE TABLE default.t ORDER BY id AS SELECT 1 AS id")
    with run_selects(old, ["default.t"] * 10):
        old.member.terminate()
        new.member.client.promote("old")
        old.member.restart(keep_mount=True, wait=False)

        def try_failback():
            with suppress(urllib3.exceptions.HTTPError):
                url = f"{old.member.url}/v1/promotions"
                return (
                    urllib3.request(
                        "POST", url, json={"from": "new"}, retries=False, timeout=60
                    ).status
                    == 200
                )

        wait_until(try_failback, "the failback", interval=0.002)
        old.run_query("INSERT INTO default.t VALUES (2)")


def test_kills_during_a_restore_fail_no_select(fleet, servers):
    writer, follower = servers
    writer.member.client.create_snapshot("s")
    run_statements(writer, *(f"INSERT INTO {table} VALUES (4)" for table in TABLES))
    with run_selects(writer):
        run_command_with_kills(
            fleet, writer, "snapshot", "restore", "s", "--server", writer.member.url
        )
        assert {writer.fetch_value(f"SELECT sum(id) FROM {table}") for table in TABLES} == {1}
        check_writer(writer, follower, expected_sum=3)
