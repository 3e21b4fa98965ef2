"""No table keeps ClickHouse from starting."""

from contextlib import suppress
from pathlib import Path

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import BLOB_PREFIX
from harness.clickhouse import ClickHouseError
from mount_support import write_files
from pool_objects import read_object, write_object

TTL = "(id UInt64, day Date DEFAULT today()) ORDER BY id TTL day + 30"
DICTIONARY_CLAUSES = (
    "PRIMARY KEY id SOURCE(CLICKHOUSE(QUERY 'SELECT 7 AS id, 30 AS value'))"
    " LAYOUT(FLAT()) LIFETIME(0)"
)
LOOKUP_OBJECTS = [
    "TABLE default.keys (id UInt64) ENGINE = Set SETTINGS disk = 'blobpool'",
    "TABLE default.pairs (id UInt64, value UInt8) ENGINE = Join(ANY, LEFT, id)"
    " SETTINGS disk = 'blobpool'",
    f"TABLE default.rows {MERGE_TREE}",
    f"DICTIONARY default.small (id UInt64, value UInt8) {DICTIONARY_CLAUSES}",
    f"DICTIONARY default.large (id UInt64, value UInt8) {DICTIONARY_CLAUSES}"
    f" COMMENT '{'x' * 3000}'",
]
DEPENDENT_DEFINITIONS = {
    "set": f"{TTL} DELETE WHERE id IN default.keys",
    "subquery": f"{TTL} DELETE WHERE id IN (SELECT id FROM default.rows)",
    "index": "(id UInt64, INDEX i joinGet('default.pairs', 'value', id) TYPE minmax) ORDER BY id",
    "constant_key": f"{TTL} + dictGet('default.small', 'value', toUInt64(7))",
    "large_dictionary": f"{TTL} + dictGet('default.large', 'value', id)",
}


@pytest.mark.parametrize("lookup", DEPENDENT_DEFINITIONS)
def test_server_starts_with_a_table_whose_load_needs_a_followed_one(fleet, lookup):
    other, writer = fleet.start_servers({"other": [], "writer": ["other"]})
    run_statements(other, *[f"CREATE {definition}" for definition in LOOKUP_OBJECTS])
    wait_for_rows(writer, "SELECT count() FROM system.tables WHERE database = 'default'", [[5]])
    create_tables(writer, "source", "target")
    # ClickHouse refuses every ALTER of a table with this TTL, so it cannot drop an insert barrier.
    source, target = ("source", "t") if lookup == "large_dictionary" else ("t", "target")
    run_statements(
        writer,
        f"CREATE TABLE d.t {DEPENDENT_DEFINITIONS[lookup]}"
        " SETTINGS allow_suspicious_ttl_expressions = 1",
        f"CREATE MATERIALIZED VIEW d.view TO d.{target} AS SELECT id FROM d.{source}",
        f"INSERT INTO d.{source} (id) VALUES (1)",
    )
    writer.restart_with_member()
    wait_for_rows(writer, f"INSERT INTO d.{source} (id) VALUES (2)", [])
    assert list_ids(writer, source) == list_ids(writer, target) == [1, 2]


@pytest.mark.parametrize("lookup", ["subquery", "index"])
def test_server_starts_with_a_local_database_whose_table_needs_a_followed_one(fleet, lookup):
    other, writer = fleet.start_servers({"other": [], "writer": ["other"]})
    run_statements(other, *[f"CREATE {definition}" for definition in LOOKUP_OBJECTS])
    wait_for_rows(writer, "SELECT count() FROM system.tables WHERE database = 'default'", [[5]])
    run_statements(
        writer,
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        f"CREATE TABLE local.t {DEPENDENT_DEFINITIONS[lookup]}",
        "CREATE MATERIALIZED VIEW local.view ENGINE = MergeTree ORDER BY id"
        " AS SELECT id FROM local.t",
        "INSERT INTO local.t (id) VALUES (1)",
    )
    writer.restart_with_member()
    wait_for_rows(writer, "INSERT INTO local.t (id) VALUES (2)", [])
    for table in ("local.t", "local.view"):
        assert writer.run_query(f"SELECT id FROM {table} ORDER BY id") == [[1], [2]]


def test_ttl_in_a_local_database_uses_a_followed_set_after_a_start(fleet):
    other, writer = fleet.start_servers({"other": [], "writer": ["other"]})
    run_statements(other, f"CREATE {LOOKUP_OBJECTS[0]}", "INSERT INTO default.keys VALUES (1)")
    wait_for_rows(writer, "SELECT 1 IN default.keys", [[1]])
    run_statements(
        writer,
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        f"CREATE TABLE local.t {TTL} DELETE WHERE id NOT IN default.keys",
        "INSERT INTO local.t VALUES (1, '2001-01-01')",
    )
    writer.restart_with_member()
    wait_for_rows(writer, "INSERT INTO local.t VALUES (2, '2001-01-01'), (3, today())", [])
    writer.run_query("OPTIMIZE TABLE local.t FINAL")
    wait_for_rows(writer, "SELECT id FROM local.t ORDER BY id", [[1], [3]])


@pytest.mark.parametrize("engine", ["MergeTree ORDER BY id", "Join(ANY, LEFT, id)"])
def test_damaged_table_fails_its_own_queries_until_it_is_readable(fleet, engine):
    cluster = fleet.cluster
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "intact")
    run_statements(
        writer,
        "INSERT INTO d.intact VALUES (1)",
        f"CREATE TABLE d.t (id UInt64) ENGINE = {engine} SETTINGS disk = 'blobpool'",
    )
    previous_keys = cluster.store.list_objects(BLOB_PREFIX).keys()
    writer.run_query("INSERT INTO d.t SELECT intHash64(number) FROM numbers(40000)")
    writer.stop_with_member()
    new_keys = cluster.store.list_objects(BLOB_PREFIX).keys() - previous_keys
    blobs = {key: read_object(cluster, key) for key in new_keys}
    for key, content in blobs.items():
        write_object(cluster, key, bytes(len(content)))
    # The first start finds the damage.
    with suppress(RuntimeError):
        writer.restart_with_member(empty_disk=True)
    writer.restart()

    assert list_ids(writer, "intact") == [1]
    with pytest.raises(ClickHouseError, match="not loaded yet"):
        writer.run_query("SELECT count() FROM d.t")
    with pytest.raises(ClickHouseError):
        writer.run_query("ALTER TABLE d.t MODIFY COMMENT 'changed'")
    for key, content in blobs.items():
        write_object(cluster, key, content)
    wait_for_rows(writer, "SELECT count() FROM d.t", [[40000]])


@pytest.mark.parametrize("prefix", ["tmp_mut_", "tmp_clone_"])
def test_incomplete_result_of_a_mutation_does_not_replace_its_source(fleet, prefix):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    run_statements(
        writer,
        "INSERT INTO d.t VALUES (1), (2)",
        "SYSTEM STOP MERGES d.t",
        "ALTER TABLE d.t DELETE WHERE id = 1 SETTINGS mutations_sync = 0",
    )
    directory = Path(writer.fetch_value("SELECT data_paths[1] FROM system.tables WHERE name = 't'"))
    writer.kill()
    # These are the calls of a ClickHouse that is killed before it has written the remaining files.
    checksums = (directory / "all_1_1_0/checksums.txt").read_bytes()
    write_files(
        directory / f"{prefix}all_1_1_0_2", {"columns.txt": b"", "checksums.txt": checksums}
    )
    writer.restart_with_member()
    wait_for_rows(writer, "SELECT id FROM d.t", [[2]])
