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
        fleet.cluster.run_cli("member", "drop", "a", *fleet.cluster.pool_arguments)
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


def create_table_after_member_drop(fleet, writer_name):
    """Member "a" and, after its drop, `writer_name` create d.t. Returns their follower."""
    first, second, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    statement = f"CREATE TABLE d.t {UUID_CLAUSE} {MERGE_TREE} PARTITION BY id"
    run_statements(first, "CREATE DATABASE d", statement, "INSERT INTO d.t VALUES (1)")
    wait_for_rows(reader, "SELECT id FROM d.t", [[1]])
    first.stop_with_member()
    fleet.cluster.run_cli("member", "drop", "a", *fleet.cluster.pool_arguments)
    writer = first if writer_name == "a" else second
    if writer is first:
        first.restart_with_member(empty_disk=True)
    create_tables(writer)
    run_statements(writer, statement, "INSERT INTO d.t VALUES (2)")
    wait_for_rows(reader, "SELECT max(id) FROM d.t", [[2]])
    return reader


def test_follower_omits_the_rows_of_a_recreated_writers_predecessor(fleet):
    rows = create_table_after_member_drop(fleet, "a").run_query("SELECT id FROM d.t")
    with xfail_known_bug("recreated_writer_mixes_equal_uuids", is_race=True):
        assert rows == [[2]]


def test_restore_ignores_the_superseded_parts_of_a_dropped_writer(fleet):
    spare = create_table_after_member_drop(fleet, "b")
    spare.member.client.promote("b")
    spare.member.client.create_snapshot("saved")
    spare.run_query("TRUNCATE TABLE d.t")
    command = ["snapshot", "restore", "saved", "--server", spare.member.url]
    result = fleet.cluster.run_cli(*command, check=False)
    with xfail_known_bug("superseded_parts_prevent_restore", is_race=True):
        assert result.returncode == 0
