"""A long query delays the reload of no other table, and that of its own for a limited time."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_outages import interrupt_commit
from harness import wait_until
from harness.native_client import NativeClient
from known_bugs import xfail_known_bug
from raw_api import send_request

# It takes 50 minutes.
LONG_QUERY = "SELECT sum(sleepEachRow(1) + id) FROM {} SETTINGS max_block_size = 1, max_threads = 1"
QUERY_CONDITION = "startsWith(query, 'SELECT sum(sleepEachRow')"
RUNNING_QUERY_COUNT = f"SELECT count() FROM system.processes WHERE {QUERY_CONDITION}"


def start_writer(fleet, *tables):
    [writer] = fleet.start_servers({"writer": []})
    for table in tables:
        run_statements(
            writer,
            f"CREATE TABLE {table} (id UInt64) PARTITION BY id = 0 ORDER BY id"
            " SETTINGS index_granularity = 1",
            f"INSERT INTO {table} SELECT number FROM numbers(3000)",
        )
    return writer


def put_table_in_doubt(fleet, writer, table):
    with interrupt_commit(fleet, writer, f"ALTER TABLE {table} DROP PARTITION 1") as reply:
        assert reply.exception() is not None
    wait_for_rows(writer, "CREATE OR REPLACE VIEW recovered AS SELECT 1", [])


@contextmanager
def run_native_query(writer, table):
    with NativeClient(writer) as client, ThreadPoolExecutor() as executor:
        executor.submit(lambda: list(client.send_query(LONG_QUERY.format(table))))
        try:
            wait_for_rows(writer, f"{RUNNING_QUERY_COUNT} AND read_rows > 0", [[1]])
            yield
        finally:
            writer.run_query(f"KILL QUERY WHERE {QUERY_CONDITION}")


def test_table_in_doubt_becomes_writable_beside_long_queries(fleet):
    writer = start_writer(fleet, "blocked", "queried", "healthy")
    with ThreadPoolExecutor() as executor, run_native_query(writer, "blocked"):
        errors = {
            table: executor.submit(find_error, writer, LONG_QUERY.format(table))
            for table in ["queried", "healthy"]
        }
        wait_for_rows(writer, f"{RUNNING_QUERY_COUNT} AND read_rows > 0", [[3]])
        put_table_in_doubt(fleet, writer, "blocked")
        wait_until(
            lambda: (
                "the reload waits for query_id="
                in str(send_request(writer.member, "GET", "/v1/status").document)
            ),
            "the health names the query",
        )
        put_table_in_doubt(fleet, writer, "queried")
        wait_for_rows(writer, "INSERT INTO queried VALUES (1)", [])
        assert "QUERY_WAS_CANCELLED" in errors["queried"].result()
        assert writer.fetch_value(RUNNING_QUERY_COUNT) == 2
    wait_for_rows(writer, "INSERT INTO blocked VALUES (1)", [])


def test_table_in_doubt_becomes_writable_beside_its_long_native_query(fleet):
    writer = start_writer(fleet, "queried")
    with run_native_query(writer, "queried"):
        put_table_in_doubt(fleet, writer, "queried")
        with suppress(TimeoutError):
            wait_until(
                lambda: writer.member.is_ready("write=default.queried"),
                "the table is writable",
                timeout=30,
            )
        is_writable = writer.member.is_ready("write=default.queried")
    with xfail_known_bug("native_query_delays_writable_table"):
        assert is_writable
