"""A follower does not mix the tables of two writers, even if they have one UUID."""

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows

UUID_CLAUSE = "UUID '11111111-1111-4111-8111-111111111111'"


@pytest.mark.parametrize(
    "engine",
    [
        "MergeTree ORDER BY id PARTITION BY id",
        "Log SETTINGS disk = 'blobpool'",
        "Join(ANY, LEFT, id) SETTINGS disk = 'blobpool'",
    ],
)
def test_second_table_of_one_name_and_uuid_is_refused_until_the_first_is_dropped(fleet, engine):
    first, second, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    statement = f"CREATE TABLE t {UUID_CLAUSE} (id UInt64) ENGINE = {engine}"
    run_statements(first, statement, "INSERT INTO t VALUES (1)")
    assert "Read-only file system" in find_error(second, statement)
    assert "UNKNOWN_TABLE" in find_error(second, "INSERT INTO t VALUES (2)")
    wait_for_rows(reader, "SELECT id FROM t", [[1]])

    first.run_query("DROP TABLE t SYNC")
    second.run_query(statement)
    # For a Join table, the next file then has another number than that of the first table.
    assert find_error(second, "INSERT INTO t SELECT throwIf(number = 0) FROM numbers(1)")
    second.run_query("INSERT INTO t VALUES (2)")
    wait_for_rows(reader, "SELECT id FROM t", [[2]])


def test_second_view_of_one_name_and_uuid_is_refused(fleet):
    first, second, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    statement = f"CREATE VIEW v {UUID_CLAUSE} AS SELECT 1 AS id"
    first.run_query(statement)
    assert "Read-only file system" in find_error(second, statement)
    reader.restart_with_member()
    wait_for_rows(reader, "SELECT id FROM v", [[1]])
