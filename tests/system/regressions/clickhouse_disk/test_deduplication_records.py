"""A reload keeps the deduplication records of the parts that ClickHouse itself has removed."""

import pytest

from clickhouse_checks import run_statements
from clickhouse_tables import create_tables, list_ids
from harness import wait_until

DEFINITION = (
    "(id UInt64) PARTITION BY id ORDER BY id SETTINGS non_replicated_deduplication_window = 4,"
    " old_parts_lifetime = 0, cleanup_delay_period = 1, max_cleanup_delay_period = 1,"
    " cleanup_delay_period_random_add = 0"
)


@pytest.fixture
def writer(fleet):
    [server] = fleet.start_servers({"writer": []})
    create_tables(server)
    run_statements(server, *[f"CREATE TABLE d.{name} {DEFINITION}" for name in ("t", "other")])
    return server


def wait_for_part_removal(writer):
    query = "SELECT count() FROM system.parts WHERE table = 't' AND (NOT active OR rows = 0)"
    wait_until(lambda: writer.fetch_value(query) == 0, "ClickHouse has removed the old parts")


def test_retry_is_deduplicated_after_its_partition_was_replaced(writer):
    run_statements(
        writer,
        "INSERT INTO d.t VALUES (1)",
        "ALTER TABLE d.t REPLACE PARTITION 1 FROM d.other"
        " SETTINGS allow_replace_partition_from_empty_source = 1",
    )
    wait_for_part_removal(writer)
    writer.stop_with_member()
    writer.restart_with_member()
    writer.run_query("INSERT INTO d.t VALUES (1)")
    assert list_ids(writer, "t") == []


def test_tombstones_are_removed_with_their_records(writer):
    run_statements(writer, "INSERT INTO d.t SELECT number FROM numbers(70)", "TRUNCATE TABLE d.t")
    wait_for_part_removal(writer)

    def count_tombstones():
        return len(list(writer.mount_directory.glob(".clickhouse/store/*/*/removed_parts/*")))

    wait_until(lambda: 0 < count_tombstones() < 32, "only the newest tombstones remain")
    writer.run_query("DROP TABLE d.t SYNC")
    assert count_tombstones() == 0
