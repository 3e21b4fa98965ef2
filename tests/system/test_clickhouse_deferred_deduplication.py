"""With --clickhouse-deferred-deduplication, a retry is exact while the mount keeps its state."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from mount_support import get_metric

CLIENT_COUNT = 8
ID_QUERY = "SELECT id FROM d.t ORDER BY id"


def start_servers(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(
        1, 1, arguments=["--clickhouse-deferred-deduplication"]
    )
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64) ORDER BY id"
        " SETTINGS non_replicated_deduplication_window = 100",
    )
    return writer, reader


def count_staged_parts(writer):
    return sum(
        part.name.startswith("tmp_insert_") for part in writer.member.client.list_parts("d.t")
    )


def test_retries_take_effect_once_after_a_kill_of_clickhouse(fleet):
    writer, reader = start_servers(fleet)
    # Each block is sent twice.
    statements = [f"INSERT INTO d.t VALUES ({index // 2})" for index in range(2 * CLIENT_COUNT)]
    with ThreadPoolExecutor(len(statements)) as executor:
        with fleet.cluster.emulator.inject_fault(
            "throttle", operations=["conditional_put"], access_key=writer.member.access_key
        ):
            for statement in statements:
                executor.submit(find_error, writer, statement)
            wait_until(
                lambda: get_metric(writer.member, "mount_pending_transactions") > CLIENT_COUNT,
                "several inserts wait for their commit",
            )
            writer.pause()
        wait_until(lambda: count_staged_parts(writer) > 0, "the pool has an undecided part")
        writer.kill()
    writer.restart()
    map_in_parallel(writer.run_query, statements)
    for server in writer, reader:
        wait_for_rows(server, ID_QUERY, [[index] for index in range(CLIENT_COUNT)])


def test_outage_acknowledges_no_retry_as_the_duplicate_of_a_failed_insert(fleet):
    writer, reader = start_servers(fleet)
    statement = "INSERT INTO d.t VALUES (1)"
    with fleet.cluster.emulator.inject_fault("throttle", operations=["conditional_put"]):
        errors = map_in_parallel(lambda _: find_error(writer, statement), range(CLIENT_COUNT))
    assert all(errors)

    def try_insert():
        with contextlib.suppress(ClickHouseError):
            return writer.run_query(statement) == []
        return False

    wait_until(try_insert, "the retry succeeds", interval=0.2)
    for server in writer, reader:
        wait_for_rows(server, ID_QUERY, [[1]])
