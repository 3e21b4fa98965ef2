"""Rows that another table forwards reach their target, also right after ClickHouse's start."""

from contextlib import suppress

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import ClickHouseError
from pool_objects import read_object, write_object

LOCAL_DATABASE = "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'"
NULL_SOURCE = "CREATE TABLE local.source (id UInt64) ENGINE = Null"
SOURCE_STATEMENTS = {
    "view": [NULL_SOURCE, "CREATE MATERIALIZED VIEW d.view TO d.t AS SELECT id FROM local.source"],
    "local_view": [
        NULL_SOURCE,
        "CREATE MATERIALIZED VIEW local.view TO d.t AS SELECT id FROM local.source",
    ],
    # With thresholds of 0, each INSERT writes to d.t before its reply.
    "buffer": ["CREATE TABLE local.source (id UInt64) ENGINE = Buffer(d, t, 1, 0, 0, 0, 0, 0, 0)"],
}
LOOKUPS = {
    "own_index": "INDEX i joinGet('d.pairs', 'value', id) TYPE minmax",
    "followed_default": "value UInt8 DEFAULT joinGet('default.pairs', 'value', id)",
    "followed_index": "INDEX i joinGet('default.pairs', 'value', id) TYPE minmax",
}


def restart_and_insert(writer, table):
    """Returns the IDs of the first ten acknowledged inserts, once `table` has rows."""
    writer.stop_with_member()
    writer.restart_with_member()
    acknowledged_ids = []
    row_ids = iter(range(1, 1_000_000))

    def insert_row():
        row_id = next(row_ids)
        with suppress(ClickHouseError):
            writer.run_query(f"INSERT INTO local.source VALUES ({row_id})")
            acknowledged_ids.append(row_id)
        return len(acknowledged_ids) >= 10

    wait_until(insert_row, "ten inserts have succeeded", interval=0.01)
    wait_for_rows(writer, f"SELECT count() > 0 FROM d.{table}", [[1]])
    return acknowledged_ids


@pytest.fixture
def writer(fleet):
    other, server = fleet.start_servers({"other": [], "writer": ["other"]})
    join = "(id UInt64, value UInt8) ENGINE = Join(ANY, LEFT, id) SETTINGS disk = 'blobpool'"
    other.run_query(f"CREATE TABLE default.pairs {join}")
    wait_for_rows(server, "SELECT id FROM default.pairs", [])
    create_tables(server)
    run_statements(server, f"CREATE TABLE d.pairs {join}", LOCAL_DATABASE)
    return server


@pytest.mark.parametrize("source", SOURCE_STATEMENTS)
@pytest.mark.parametrize("lookup", LOOKUPS)
def test_forwarded_rows_reach_a_table_with_a_lookup_after_a_restart(writer, source, lookup):
    run_statements(
        writer,
        f"CREATE TABLE d.t (id UInt64, {LOOKUPS[lookup]}) ORDER BY id",
        *SOURCE_STATEMENTS[source],
        "INSERT INTO local.source VALUES (0)",
    )
    acknowledged_ids = restart_and_insert(writer, "t")
    assert list_ids(writer, "t") == [0, *acknowledged_ids]


def test_forwarded_rows_reach_a_masked_inner_table(writer):
    run_statements(
        writer,
        NULL_SOURCE,
        f"CREATE MATERIALIZED VIEW d.view (id UInt64, {LOOKUPS['followed_index']})"
        " ENGINE = MergeTree ORDER BY id"
        " AS SELECT id FROM local.source",
    )
    acknowledged_ids = restart_and_insert(writer, "view")
    assert list_ids(writer, "view") == acknowledged_ids


def test_local_view_gets_every_row_of_its_masked_source(writer):
    run_statements(
        writer,
        f"CREATE TABLE d.t (id UInt64, {LOOKUPS['followed_index']}) ORDER BY id",
        f"CREATE TABLE d.copy {MERGE_TREE}",
        "CREATE MATERIALIZED VIEW local.view TO d.copy AS SELECT id FROM d.t",
        *SOURCE_STATEMENTS["buffer"],
    )
    acknowledged_ids = restart_and_insert(writer, "t")
    assert list_ids(writer, "copy") == acknowledged_ids


@pytest.mark.parametrize("source", SOURCE_STATEMENTS)
def test_inserts_fail_while_a_damaged_table_is_masked(fleet, source):
    cluster = fleet.cluster
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer)
    run_statements(
        writer,
        "CREATE TABLE d.t (id UInt64, size UInt8 MATERIALIZED 1, input String EPHEMERAL,"
        " `a,b` Map(String, Tuple(x UInt8, y Enum('(' = 1))) COMMENT 'ALIAS') ORDER BY id",
        LOCAL_DATABASE,
        *SOURCE_STATEMENTS[source],
    )
    previous_keys = cluster.store.list_objects(BLOB_PREFIX).keys()
    writer.run_query("INSERT INTO d.t (id) SELECT intHash64(number) FROM numbers(40000)")
    writer.stop_with_member()
    new_keys = cluster.store.list_objects(BLOB_PREFIX).keys() - previous_keys
    blobs = {key: read_object(cluster, key) for key in new_keys}
    for key, content in blobs.items():
        write_object(cluster, key, bytes(len(content)))
    writer.member.restart(empty_disk=True)
    # The first start finds the damage.
    with suppress(RuntimeError):
        writer.restart()
    writer.restart()

    assert find_error(writer, "INSERT INTO local.source VALUES (1)")
    for values in ["VALUES (1, {})", "(id, input) VALUES (1, '')", "SELECT 1, map()"]:
        assert "not loaded yet; retry" in find_error(writer, f"INSERT INTO d.t {values}")
    for key, content in blobs.items():
        write_object(cluster, key, content)
    wait_for_rows(writer, "INSERT INTO local.source VALUES (2)", [])
    assert writer.fetch_value("SELECT count() FROM d.t") == 40001
