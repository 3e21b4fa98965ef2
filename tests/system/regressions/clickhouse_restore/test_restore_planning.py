"""A restore changes only what it may, and is planned from the state that it replaces."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from blobpool import ConflictError
from clickhouse_checks import run_statements
from harness import wait_until
from pool_checks import list_all_parts

TABLE_DEFINITION = "(id UInt64) ENGINE = MergeTree ORDER BY id"
FILES = {"data": b"1"}


def test_whole_restore_keeps_the_private_table(fleet):
    [server] = fleet.start_servers({"db1": []})
    client = server.member.client
    server.run_query("CREATE DATABASE staging")
    client.insert_part("events", "p1", FILES)
    client.create_snapshot("nightly")
    client.insert_part("events", "p2", FILES)
    run_statements(
        server,
        "CREATE DATABASE scratch ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        f"CREATE TABLE scratch.items {TABLE_DEFINITION}",
        "INSERT INTO scratch.items VALUES (2)",
    )

    client.restore_snapshot("nightly")

    assert [part.name for part in client.list_parts("events")] == ["p1"]
    assert server.run_query("SELECT id FROM scratch.items") == [[2]]


def test_restore_to_the_name_of_its_source_drops_no_part(member):
    member.client.insert_part("events", "p1", FILES)
    member.client.create_snapshot("nightly")
    member.client.insert_part("events", "p2", FILES)

    with pytest.raises(ConflictError, match="would lose"):
        member.client.restore_snapshot("nightly", table="events", to_table="events")

    assert list_all_parts(member) == {("events", "p1"), ("events", "p2")}


@pytest.fixture
def server(fleet):
    """A server whose table `orders` has the id 1."""
    [server] = fleet.start_servers({"db1": []})
    run_statements(
        server, f"CREATE TABLE orders {TABLE_DEFINITION}", "INSERT INTO orders VALUES (1)"
    )
    return server


def try_restore(fleet, server, *arguments):
    """Returns whether `snapshot restore` has succeeded."""
    command = ["snapshot", "restore", *arguments, "--server", server.member.url]
    return fleet.cluster.run_cli(*command, check=False).returncode == 0


def test_overlapping_restores_leave_the_tables_of_one_snapshot(fleet, server):
    tables = ["orders", "payments"]
    run_statements(
        server, f"CREATE TABLE payments {TABLE_DEFINITION}", "INSERT INTO payments VALUES (1)"
    )
    server.member.client.create_snapshot("monday")
    run_statements(server, *(f"INSERT INTO {table} VALUES (2)" for table in tables))
    # Its commit follows those that give the inserted parts their final names.
    server.run_query("CREATE DATABASE other")
    server.member.client.create_snapshot("tuesday")
    server.run_query("INSERT INTO payments VALUES (3)")
    slow_query = (
        "SELECT sum(sleepEachRow(0.1)) FROM numbers(50) UNION ALL SELECT id FROM payments"
        " SETTINGS max_block_size = 1"
    )
    running_query = "SELECT 1 FROM system.processes WHERE query LIKE 'SELECT sum(sleep%'"

    with ThreadPoolExecutor() as executor:
        query = executor.submit(server.run_query, slow_query)
        wait_until(lambda: query.done() or server.run_query(running_query), "the query runs")
        first_restore = executor.submit(try_restore, fleet, server, "monday")
        with suppress(TimeoutError):
            first_restore.result(timeout=1)
        try_restore(fleet, server, "tuesday")

    row_counts = [server.run_query(f"SELECT count() FROM {table}") for table in tables]
    assert row_counts[0] == row_counts[1]


def test_restore_does_not_duplicate_a_renamed_view(fleet, server):
    run_statements(
        server,
        f"CREATE TABLE incoming {TABLE_DEFINITION}",
        "CREATE MATERIALIZED VIEW feed TO orders AS SELECT id FROM incoming",
    )
    server.member.client.create_snapshot("nightly")
    server.run_query("RENAME TABLE feed TO order_feed")

    try_restore(fleet, server, "nightly")

    server.run_query("INSERT INTO incoming VALUES (2)")
    assert server.run_query("SELECT id FROM orders ORDER BY id") == [[1], [2]]


def test_restore_into_a_local_database_adds_the_table_or_fails(fleet, server):
    server.member.client.create_snapshot("nightly")
    server.run_query("CREATE DATABASE scratch ENGINE = Atomic SETTINGS disk = 'blobpool_local'")

    is_restored = try_restore(
        fleet, server, "nightly", "--table", "default.orders", "--to-table", "scratch.orders"
    )

    assert server.run_query("EXISTS TABLE scratch.orders") == [[int(is_restored)]]
    tables = {table.name for table in server.member.client.list_tables()}
    assert ("scratch.orders" in tables) == is_restored


def test_restore_of_a_dropped_view_without_clickhouse_keeps_its_source_writable(fleet, server):
    server.run_query(
        "CREATE MATERIALIZED VIEW totals ENGINE = MergeTree ORDER BY id AS SELECT id FROM orders"
    )
    server.member.client.create_snapshot("nightly")
    server.run_query("DROP TABLE totals")
    server.terminate()

    assert not try_restore(fleet, server, "nightly")

    server.restart_with_member()
    server.run_query("INSERT INTO orders VALUES (2)")
    assert server.fetch_value("EXISTS totals") == 0
    assert server.run_query("SELECT id FROM orders ORDER BY id") == [[1], [2]]
