"""A read that an outage fails leaves no wrong result and no lasting error in ClickHouse."""

import contextlib
import os
import select
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.cluster import BLOB_PREFIX
from known_bugs import xfail_known_bug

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


@pytest.mark.parametrize("read_method", ["pread", "pread_threadpool"])
def test_outage_does_not_truncate_the_result_of_a_cached_table(
    fleet, writer, tmp_path, read_method
):
    def is_export_cancelled():
        queries = ["SELECT sum(key) FROM d.items"] * 32
        map_in_parallel(lambda query: find_error(writer, query), queries)
        return writer.fetch_value("SELECT countIf(is_cancelled) FROM system.processes")

    exports = []
    with ThreadPoolExecutor(4) as executor, contextlib.ExitStack() as pipes:
        for index in range(4):
            pipe_path = tmp_path / f"export-{index}"
            os.mkfifo(pipe_path)
            query = (
                "SELECT * FROM d.small SETTINGS output_format_parallel_formatting = 0,"
                f" local_filesystem_read_method = '{read_method}'"
                f" INTO OUTFILE '{pipe_path}' APPEND FORMAT CSV"
            )
            error = executor.submit(find_error, writer, query)
            descriptor = os.open(pipe_path, os.O_RDONLY | os.O_NONBLOCK)
            pipe = pipes.enter_context(os.fdopen(descriptor, "rb"))
            assert select.select([pipe], [], [], 90)[0]
            os.set_blocking(descriptor, True)
            exports.append((pipe, error))
        with throttle_blob_reads(fleet):
            any(is_export_cancelled() for _ in range(3))
        results = [(pipe.read().count(b"\n"), error.result()) for pipe, error in exports]
    assert all(error or row_count == 100_000 for row_count, error in results)


@pytest.mark.parametrize("kill_mode", ["ASYNC", ""], ids=["intercepted", "unintercepted"])
def test_killed_select_returns_no_partial_result(fleet, tmp_path, kill_mode):
    """ASYNC is the default, but tools/clickhouse_server.py intercepts only the explicit keyword."""
    pipe_path = tmp_path / "export"
    os.mkfifo(pipe_path)
    query = (
        "SELECT cityHash64(number) FROM numbers(100000)"
        " SETTINGS output_format_parallel_formatting = 0"
        f" INTO OUTFILE '{pipe_path}' APPEND FORMAT CSV"
    )
    [server] = fleet.start_servers({"writer": []})
    with ThreadPoolExecutor() as executor:
        error = executor.submit(find_error, server, query)
        with pipe_path.open("rb") as pipe:
            assert pipe.peek()
            wait_for_rows(server, "SELECT max(read_rows) FROM system.processes", [[100_000]])
            assert server.run_query(f"KILL QUERY WHERE read_rows = 100000 {kill_mode}")
            row_count = pipe.read().count(b"\n")
    known_bug = xfail_known_bug("outage_truncates_cached_select", is_race=True)
    with contextlib.nullcontext() if kill_mode else known_bug:
        assert error.result() or row_count == 100_000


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
