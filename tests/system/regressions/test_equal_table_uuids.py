"""A follower does not mix the tables of two writers."""

from contextlib import suppress

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables
from harness import wait_until
from known_bugs import xfail_known_bug
from promotion_support import try_query

UUID_CLAUSE = "UUID '11111111-1111-4111-8111-111111111111'"


def test_follower_hides_a_name_of_two_writers_with_one_uuid(fleet):
    *writers, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    for index, writer in enumerate(writers):
        run_statements(
            writer,
            f"CREATE TABLE t {UUID_CLAUSE} {MERGE_TREE} PARTITION BY id",
            f"INSERT INTO t VALUES ({index})",
            f"CREATE TABLE marker_{index} {MERGE_TREE}",
        )
        wait_for_rows(reader, f"EXISTS marker_{index}", [[1]])
    query = "SELECT id FROM t"
    with suppress(TimeoutError):
        wait_until(lambda: find_error(reader, query), "the table is hidden")
    assert find_error(reader, query)


@pytest.mark.parametrize("resolution", ["drop_table", "drop_member"])
def test_follower_shows_the_remaining_one_of_two_tables_with_one_uuid(fleet, resolution):
    first, second, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    statement = f"CREATE TABLE d.t {UUID_CLAUSE} {MERGE_TREE} PARTITION BY id"
    for writer in (first, second):
        create_tables(writer)
    run_statements(first, statement, "INSERT INTO d.t VALUES (1)")
    wait_for_rows(reader, "SELECT id FROM d.t", [[1]])
    run_statements(second, statement, "INSERT INTO d.t VALUES (2)")
    create_tables(second, "marker")
    wait_for_rows(reader, "EXISTS d.marker", [[1]])
    wait_for_rows(reader, "EXISTS d.t", [[0]])
    if resolution == "drop_table":
        first.run_query("DROP TABLE d.t")
    else:
        first.stop_with_member()
        fleet.cluster.run_cli(
            "member", "drop", "a", "--discard-tables", *fleet.cluster.pool_arguments
        )
    wait_for_rows(reader, "EXISTS d.t", [[1]])
    assert reader.run_query("SELECT id FROM d.t") == [[2]]


def test_follower_shows_a_view_that_two_writers_define_with_one_uuid(fleet):
    *writers, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    for index, writer in enumerate(writers):
        run_statements(
            writer,
            f"CREATE VIEW v {UUID_CLAUSE} AS SELECT 1 AS id",
            f"CREATE TABLE marker_{index} {MERGE_TREE}",
        )
        wait_for_rows(reader, f"EXISTS marker_{index}", [[1]])
    reader.restart_with_member()
    wait_for_rows(reader, "SELECT id FROM v", [[1]])


def test_follower_hides_a_log_table_of_two_writers_with_one_uuid(fleet):
    *writers, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    for index, writer in enumerate(writers):
        run_statements(
            writer,
            f"CREATE TABLE t {UUID_CLAUSE} (id UInt64) ENGINE = Log SETTINGS disk = 'blobpool'",
            f"INSERT INTO t VALUES ({index})",
        )
        if index == 0:
            wait_for_rows(reader, "SELECT id FROM t", [[0]])
    wait_for_rows(reader, "EXISTS t", [[0]])
    writers[0].run_query("DROP TABLE t SYNC")
    wait_for_rows(reader, "SELECT id FROM t", [[1]])


def test_follower_hides_join_tables_with_one_uuid_and_different_file_numbers(fleet):
    *writers, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    engine = "Join(ANY, LEFT, id) SETTINGS disk = 'blobpool'"
    for writer in writers:
        writer.run_query(f"CREATE TABLE t {UUID_CLAUSE} (id UInt64) ENGINE = {engine}")
    assert find_error(writers[1], "INSERT INTO t SELECT throwIf(number = 0) FROM numbers(1)")
    for index, writer in enumerate(writers):
        writer.run_query(f"INSERT INTO t VALUES ({index})")
    query = "SELECT id FROM t ORDER BY id"
    with suppress(TimeoutError):
        wait_until(lambda: try_query(reader, query) == [[0], [1]], "mixed rows", timeout=10)
    with xfail_known_bug("disjoint_set_files_mix_equal_uuids", is_race=True):
        assert try_query(reader, query) != [[0], [1]]
