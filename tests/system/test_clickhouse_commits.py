"""The parts of one INSERT share a commit."""

import resource
import time

import psutil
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


def test_insert_into_100_partitions_needs_at_most_500_open_files(fleet):
    """ClickHouse's packages allow 500,000 open files and 1,000 concurrent queries."""
    writer = start_writer(fleet)
    writer.run_query("CREATE TABLE d.many (id UInt64) PARTITION BY id % 100 ORDER BY id")
    file_limit = psutil.Process(writer.pid).num_fds() + 500
    resource.prlimit(writer.pid, resource.RLIMIT_NOFILE, (file_limit, file_limit))
    writer.run_query("INSERT INTO d.many SELECT number FROM numbers(1000)")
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
