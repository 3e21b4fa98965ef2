"""A table is pooled exactly if the pool has all its files, whatever their names are."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness.clickhouse import ClickHouseError


@pytest.fixture
def servers(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer)
    return writer, reader


def assert_pooled_rows(servers, query, expected_rows):
    writer, reader = servers
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    assert writer.run_query(query) == expected_rows
    wait_for_rows(reader, query, expected_rows)


def assert_no_followed_table(servers):
    writer, reader = servers
    create_tables(writer, "marker")
    wait_for_rows(reader, "EXISTS d.marker", [[1]])
    writer.run_query("INSERT INTO d.marker VALUES (1)")
    wait_for_rows(reader, "SELECT id FROM d.marker", [[1]])
    assert reader.run_query("SHOW TABLES FROM d") == [["marker"]]


def test_table_and_database_with_a_staging_prefix_are_stored(servers):
    run_statements(
        servers[0],
        "CREATE DATABASE tmp_mutation_1",
        f"CREATE TABLE d.t {MERGE_TREE} AS SELECT 1",
        "RENAME TABLE d.t TO tmp_mutation_1.tmp_mutation_backup",
    )
    assert_pooled_rows(servers, "SELECT id FROM tmp_mutation_1.tmp_mutation_backup", [[1]])


@pytest.mark.parametrize("column", ["tmp_mutation_count", "tmp_insert_time", "tmp_merge_time"])
def test_log_column_with_a_staging_prefix_is_stored_and_followed(servers, column):
    run_statements(
        servers[0],
        f"CREATE TABLE d.t (id UInt8, {column} UInt8) ENGINE = Log SETTINGS disk = 'blobpool'",
        "INSERT INTO d.t VALUES (1, 2)",
    )
    assert_pooled_rows(servers, "SELECT * FROM d.t", [[1, 2]])


@pytest.mark.parametrize("engine", ["Log", "TinyLog", "StripeLog"])
def test_first_disk_of_a_log_table_decides_its_placement(servers, engine):
    writer = servers[0]
    definition = f"(id UInt8) ENGINE = {engine} SETTINGS"
    writer.run_query(f"CREATE TABLE d.local {definition} disk = 'default', disk = 'blobpool'")
    assert_no_followed_table(servers)
    writer.run_query(f"CREATE TABLE d.pooled {definition} disk = 'blobpool', disk = 'default'")
    writer.run_query("INSERT INTO d.pooled VALUES (1)")
    assert_pooled_rows(servers, "SELECT id FROM d.pooled", [[1]])


def test_pooled_set_that_is_not_persistent_is_refused(servers):
    with pytest.raises(ClickHouseError, match="Operation not permitted"):
        servers[0].run_query(
            "CREATE TABLE d.t (id UInt8) ENGINE = Set SETTINGS disk = 'blobpool', persistent = 0.0"
        )


@pytest.mark.parametrize("setting", ["storage_policy", "disk"])
def test_reset_setting_cannot_make_a_local_table_pooled(servers, setting):
    writer = servers[0]
    writer.run_query(f"CREATE TABLE d.t {MERGE_TREE} SETTINGS {setting} = 'default'")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    with pytest.raises(ClickHouseError, match="Operation not permitted"):
        writer.run_query(f"ALTER TABLE d.t RESET SETTING {setting}")
    with pytest.raises(ClickHouseError, match="Operation not permitted"):
        writer.run_query("INSERT INTO d.t VALUES (2)")
    run_statements(
        writer, "DETACH TABLE d.t SYNC", "ATTACH TABLE d.t", "INSERT INTO d.t VALUES (3)"
    )
    writer.restart()
    assert list_ids(writer, "t") == [1, 3]
    assert_no_followed_table(servers)
