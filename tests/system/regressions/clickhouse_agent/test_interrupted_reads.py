"""A read that an outage fails leaves no wrong result and no lasting error in ClickHouse."""

import contextlib
import itertools
from pathlib import Path

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.cluster import BLOB_PREFIX
from harness.native_client import NativeClient

ROW_COUNT = 900_000
COUNT_PENDING_MUTATIONS = "SELECT count() FROM system.mutations WHERE NOT is_done"
# The default of clickhouse-server.
CONDITION_CACHE = (
    "<clickhouse><query_condition_cache_size>104857600</query_condition_cache_size></clickhouse>"
)


@pytest.fixture
def writer(fleet):
    """Has cached all of d.small and d.items, except the column `key` of the parents."""
    server = fleet.create_server("writer")
    server.write_configuration("00_defaults", CONDITION_CACHE)
    server.restart_with_member()
    rows = "bitOr(cityHash64(number), 1) AS key FROM numbers"
    run_statements(
        server,
        "CREATE DATABASE d",
        "CREATE TABLE d.items (is_child UInt8, key UInt64) PARTITION BY is_child ORDER BY ()"
        " SETTINGS min_bytes_for_wide_part = 100000",
        f"INSERT INTO d.items SELECT 0, {rows}({ROW_COUNT})",
        f"INSERT INTO d.items SELECT 1, {rows}(100)",
        f"CREATE TABLE d.small ORDER BY () AS SELECT number AS id, {rows}(100000)",
    )
    server.stop_with_member()
    server.restart_with_member(empty_disk=True)
    run_statements(
        server,
        "SELECT * FROM mergeTreeIndex('d', 'items', with_marks = true) FORMAT Null",
        "SELECT sum(is_child) FROM d.items",
        "SELECT * FROM d.items WHERE is_child = 1",
        "SELECT * FROM d.small FORMAT Null",
    )
    return server


def throttle_blob_reads(fleet):
    return fleet.cluster.emulator.inject_fault(
        "throttle", key_prefix=BLOB_PREFIX, operations=["get"]
    )


@pytest.mark.parametrize(
    ("table", "condition", "expected_row_count"),
    [
        pytest.param(
            "items",
            "is_child = 1 AND key NOT IN (SELECT key FROM d.items WHERE is_child = 0)",
            ROW_COUNT + 100,
            id="subquery_on_same_table",
        ),
        pytest.param("small", "key IN (SELECT key FROM d.items)", 0, id="subquery_on_other_table"),
        pytest.param("items", "key != 0", 0, id="condition_cache"),
    ],
)
def test_interrupted_delete_fails_and_then_deletes_the_matching_rows(
    fleet, writer, table, condition, expected_row_count
):
    statement = f"ALTER TABLE d.{table} DELETE WHERE {condition} SETTINGS mutations_sync = 1"
    with throttle_blob_reads(fleet), pytest.raises(ClickHouseError, match=r"^Code: "):
        writer.run_query(statement, timeout=60)
    wait_for_rows(writer, COUNT_PENDING_MUTATIONS, [[0]])
    assert writer.fetch_value(f"SELECT count() FROM d.{table}") == expected_row_count


def test_interrupted_merge_keeps_a_lightweight_update(fleet):
    [server] = fleet.start_servers({"writer": []})
    run_statements(
        server,
        "CREATE TABLE default.t (id UInt64, value UInt64) ORDER BY id"
        " SETTINGS min_bytes_for_wide_part = 0, enable_block_number_column = 1,"
        " enable_block_offset_column = 1",
        "INSERT INTO default.t SELECT number, 0 FROM numbers(400000)",
        "UPDATE default.t SET value = bitOr(cityHash64(id), 1) WHERE 1",
    )
    server.stop_with_member()
    server.restart_with_member(empty_disk=True)
    [[patch_path]] = server.run_query("SELECT path FROM system.parts WHERE name LIKE 'patch-%'")
    for path in Path(patch_path).iterdir():
        if path.name != "value.bin":
            path.read_bytes()
    server.run_query("SELECT * FROM default.t SETTINGS apply_patch_parts = 0 FORMAT Null")
    with throttle_blob_reads(fleet):
        assert find_error(server, "OPTIMIZE TABLE default.t FINAL", timeout=30)
    wait_for_rows(server, "SELECT count() FROM system.merges", [[0]])
    wait_for_rows(server, "SELECT countIf(value != 0) FROM default.t", [[400_000]])


def test_failed_mutation_finishes_after_a_restart_of_the_member(fleet, writer):
    with throttle_blob_reads(fleet):
        with pytest.raises(ClickHouseError, match=r"^Code: "):
            writer.run_query("ALTER TABLE d.items DELETE WHERE key = 1 SETTINGS mutations_sync = 1")
        writer.member.kill()
    writer.member.restart(keep_mount=True)
    wait_for_rows(writer, COUNT_PENDING_MUTATIONS, [[0]])


def test_dictionary_loads_after_the_outage(fleet, writer):
    writer.run_query(
        "CREATE DICTIONARY d.keys (key UInt64, is_child UInt8) PRIMARY KEY key"
        " SOURCE(CLICKHOUSE(DB 'd' TABLE 'items')) LAYOUT(HASHED()) LIFETIME(0)"
    )
    query = "SELECT dictHas('d.keys', bitOr(cityHash64(toUInt64(5000)), 1))"
    with throttle_blob_reads(fleet), pytest.raises(ClickHouseError, match=r"^Code: "):
        writer.run_query(query)
    wait_for_rows(writer, query, [[1]])


@pytest.mark.parametrize(
    ("table", "read_method"),
    [
        ("d.small", "pread"),
        ("d.small", "pread_threadpool"),
        ("remote('{address}', d.small)", "pread"),
    ],
    ids=["local", "threadpool", "remote"],
)
def test_outage_cancels_only_the_selects_that_wait_for_the_store(fleet, writer, table, read_method):
    """Each export's pipeline has finished, and has returned its threads to the pool."""
    source = table.format(address=writer.tcp_port.address)
    export = f"SELECT id, repeat(toString(key), 16) FROM {source} ORDER BY key"
    settings = {"local_filesystem_read_method": read_method, "prefer_localhost_replica": 0}
    uncached_query = (
        f"SELECT sum(key) FROM d.items SETTINGS local_filesystem_read_method = '{read_method}'"
    )
    with contextlib.ExitStack() as clients:
        replies = []
        for _ in range(4):
            blocks = clients.enter_context(NativeClient(writer, settings)).send_query(export)
            # The first block has only the column names.
            replies.append(itertools.chain([next(blocks)], blocks))
        wait_for_rows(
            writer,
            "SELECT count() FROM system.processes WHERE is_initial_query AND read_rows >= 100000",
            [[4]],
        )
        with throttle_blob_reads(fleet):
            errors = map_in_parallel(
                lambda query: find_error(writer, query, timeout=120), [uncached_query] * 32
            )
        row_counts = [sum(len(block.rows) for block in blocks) for blocks in replies]
    assert row_counts == [100_000] * 4
    assert all(error and error.startswith("Code: ") for error in errors), errors


def test_outage_during_the_creation_of_a_system_log_blocks_no_query(fleet):
    [server] = fleet.start_servers({"writer": []})
    wait_until(lambda: server.member.is_ready("read"), "the agent is connected")
    with fleet.cluster.emulator.inject_fault("throttle", skip_count=1):
        find_error(
            server,
            "CREATE TABLE system.error_log (code Int32) ENGINE = MergeTree ORDER BY code"
            " SETTINGS storage_policy = 'default'",
            timeout=3,
        )
        assert find_error(server, "SELECT 1", timeout=20) is None
