"""The parts of one INSERT share a commit."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clickhouse_checks import count_detached_parts, run_statements
from harness import wait_until
from harness.clickhouse import ClickHouseError
from mount_support import get_metric

INSERT = "INSERT INTO d.t SELECT number, {} FROM numbers(3000)"
SUMMARY = "SELECT count(), sum(value) FROM d.t FINAL"


def start_writer(fleet, min_wide_part_size=10**7):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64, value UInt64) ENGINE = ReplacingMergeTree ORDER BY id"
        f" PARTITION BY id % 30 SETTINGS min_bytes_for_wide_part = {min_wide_part_size}",
        "SYSTEM STOP MERGES d.t",
    )
    return writer


@pytest.mark.parametrize("min_wide_part_size", [0, 10**7])
def test_insert_into_many_partitions_is_durable_after_few_commits(fleet, min_wide_part_size):
    writer = start_writer(fleet, min_wide_part_size)
    initial_count = get_metric(writer.member, "head_writes_total")
    run_statements(writer, INSERT.format(1), INSERT.format(2))
    assert 2 <= get_metric(writer.member, "head_writes_total") - initial_count < 30
    writer.restart_with_member(empty_disk=True)
    assert writer.run_query(SUMMARY) == [[3000, 6000]]
    assert writer.fetch_value("SELECT count() FROM d.t") == 6000
    assert count_detached_parts(writer) == 0


def count_open_insert_files(process_id):
    """Other threads of ClickHouse open files too, so a limit on the process would count theirs."""
    count = 0
    for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += "/tmp_insert_" in str(descriptor.readlink())
    return count


def test_insert_into_100_partitions_needs_at_most_500_open_files(fleet):
    """ClickHouse's packages allow 500,000 open files and 1,000 concurrent queries."""
    writer = start_writer(fleet)
    writer.run_query("CREATE TABLE d.many (id UInt64) PARTITION BY id % 100 ORDER BY id")
    file_counts = []
    with (
        fleet.cluster.emulator.inject_fault(
            "stall", operations=["conditional_put"], delay_seconds=0.5
        ),
        ThreadPoolExecutor() as executor,
    ):
        result = executor.submit(
            writer.run_query, "INSERT INTO d.many SELECT number FROM numbers(1000)"
        )
        while not result.done():
            file_counts.append(count_open_insert_files(writer.pid))
            time.sleep(0.01)
        result.result()
    assert 100 < max(file_counts) <= 500
    assert writer.fetch_value("SELECT sum(id) FROM d.many") == sum(range(1000))


def test_outage_reverts_every_part_of_an_insert(fleet):
    writer = start_writer(fleet)
    start_time = time.monotonic()
    with fleet.cluster.emulator.inject_fault("throttle"), pytest.raises(ClickHouseError):
        writer.run_query(INSERT.format(1))
    assert time.monotonic() - start_time < 14, "a second part has waited for the store"

    def try_insert():
        try:
            return writer.run_query("INSERT INTO d.t VALUES (0, 7)") == []
        except ClickHouseError:
            return False

    wait_until(try_insert, "an insert succeeds", interval=0.5)
    writer.restart_with_member(empty_disk=True)
    assert writer.run_query(SUMMARY) == [[1, 7]]
