"""A mutation that an outage has failed continues within the promised recovery time."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from clickhouse_checks import run_statements
from clickhouse_tables import create_tables, list_ids
from harness import wait_until

RECOVERY_SECONDS = 30
LONG_STATEMENT = (
    "CREATE TEMPORARY TABLE report ENGINE = Memory AS"
    " SELECT sum(sleepEachRow(1)) AS total FROM numbers(120) SETTINGS max_block_size = 1"
)


def wait_for_long_backoff(server):
    """Returns after two failures that are over RECOVERY_SECONDS apart, or after 100 s."""
    deadline = time.monotonic() + 100
    previous_time = 0
    while time.monotonic() < deadline:
        failure_time = server.fetch_value(
            "SELECT toUInt32(max(latest_fail_time)) FROM system.mutations"
        )
        if previous_time and failure_time - previous_time > RECOVERY_SECONDS:
            return
        previous_time = failure_time
        time.sleep(0.5)


@pytest.mark.long
@pytest.mark.parametrize("is_cached", [True, False])
def test_mutation_continues_within_the_recovery_time(fleet, is_cached):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    if is_cached:
        writer.run_query("INSERT INTO d.t VALUES (1), (2)")
    else:
        run_statements(
            writer,
            "ALTER TABLE d.t ADD COLUMN payload String",
            "INSERT INTO d.t SELECT number, randomString(10000000) FROM numbers(1, 2)",
        )
        writer.stop_with_member()
        writer.restart_with_member(empty_disk=True)
    run_statements(
        writer,
        "SYSTEM STOP MERGES d.t",
        "ALTER TABLE d.t DELETE WHERE id = 1 SETTINGS mutations_sync = 0",
    )
    with ThreadPoolExecutor() as executor, fleet.cluster.emulator.inject_fault("throttle"):
        executor.submit(writer.run_query, LONG_STATEMENT, timeout=130)
        writer.run_query("SYSTEM START MERGES d.t")
        wait_for_long_backoff(writer)
        writer.run_query("KILL QUERY WHERE startsWith(query, 'CREATE TEMPORARY')")
    query = "SELECT min(is_done) FROM system.mutations"
    with suppress(TimeoutError):
        wait_until(lambda: writer.fetch_value(query), "it is done", timeout=RECOVERY_SECONDS)
    assert list_ids(writer, "t") == [2]
