"""A follower's ClickHouse has every part of its table, and loads only the changed ones."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import BLOB_PREFIX, wait_until
from pool_objects import read_object, write_object

LIST_PARTS = "SELECT name FROM system.parts WHERE active AND table = 't' ORDER BY name"
FETCH_UUID = "SELECT uuid FROM system.tables WHERE name = 't'"


@pytest.fixture
def servers(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64, day UInt8) PARTITION BY day ORDER BY id"
        " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 1",
    )
    return writer, reader


def test_cleanup_keeps_the_empty_parts_of_a_followed_table(servers):
    """The agent starts a cleanup after an outage, and takes a missing part for a skipped one."""
    writer, reader = servers
    run_statements(
        writer,
        "SYSTEM STOP CLEANUP d.t",
        "INSERT INTO d.t VALUES (1, 1), (2, 2)",
        "ALTER TABLE d.t DELETE WHERE id = 1 SETTINGS mutations_sync = 1",
    )
    parts = [["1_1_1_0_3"], ["2_2_2_0_3"]]
    wait_for_rows(reader, LIST_PARTS, parts)
    # ClickHouse skips the cleanup of a table that is less than 1 s old.
    for _ in range(10):
        reader.run_query("SYSTEM START CLEANUP")
        time.sleep(0.2)
        assert reader.run_query(LIST_PARTS) == parts
    assert "clickhouse_table_not_current" not in reader.member.read_log()


def test_part_with_damaged_marks_is_not_skipped(fleet, servers):
    writer, reader = servers
    cluster = fleet.cluster
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    writer.run_query(
        "CREATE TABLE d.wide (id UInt64, day UInt8) ORDER BY () SETTINGS index_granularity = 1,"
        " compress_marks = 0, min_bytes_for_wide_part = 0"
    )
    run_statements(writer, "SYSTEM STOP MERGES d.wide", "INSERT INTO d.wide VALUES (1, 1)")
    query = "SELECT DISTINCT day FROM d.wide ORDER BY day"
    wait_for_rows(reader, query, [[1]])
    with cluster.emulator.inject_fault(
        "throttle", key_prefix=BLOB_PREFIX, access_key=reader.member.access_key
    ):
        reader.member.pause()
        run_statements(
            writer,
            "INSERT INTO d.wide SELECT rand64(), 2 FROM numbers(20000)",
            "INSERT INTO d.wide VALUES (3, 3)",
        )
        part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE name = 'all_2_2_0'"))
        marks = (part / "id.mrk2").read_bytes()[300_000:300_100]
        writer.stop_with_member()
        reader.member.resume()
        blobs = {key: read_object(cluster, key) for key in cluster.store.list_objects(BLOB_PREFIX)}
        [key] = (key for key, content in blobs.items() if marks in content)
        write_object(cluster, key, blobs[key].replace(marks, bytes(len(marks))))

    def has_reported_error():
        assert reader.run_query(query) == [[1]]
        return "error=corrupt" in reader.member.read_log()

    wait_until(has_reported_error, "the agent reports the damage")
    assert has_reported_error()
    write_object(cluster, key, blobs[key])
    wait_for_rows(reader, query, [[1], [2], [3]])


def test_refresh_whose_reads_time_out_needs_no_reload(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1, arguments=["--cache-group", "none"])
    run_statements(writer, "CREATE DATABASE d", "CREATE TABLE d.t (id UInt64) ORDER BY ()")
    wait_for_rows(reader, "SELECT count() FROM d.t", [[0]])
    uuid = reader.fetch_value(FETCH_UUID)
    with fleet.cluster.emulator.inject_fault(
        "throttle", key_prefix=BLOB_PREFIX, access_key=reader.member.access_key
    ):
        writer.run_query("INSERT INTO d.t SELECT rand64() FROM numbers(100000)")
        wait_until(
            lambda: "clickhouse_table_not_current" in reader.member.read_log(), "a read times out"
        )
    wait_for_rows(reader, "SELECT count() FROM d.t", [[100000]])
    assert reader.fetch_value(FETCH_UUID) == uuid


@pytest.mark.parametrize("delays_cleanup", [True, False])
def test_dropped_and_expired_partitions_need_no_reload(servers, delays_cleanup):
    writer, reader = servers
    run_statements(
        writer,
        "ALTER TABLE d.t MODIFY TTL toDate('2100-01-01') - 40000 * (day = 0)",
        "ALTER TABLE d.t MODIFY SETTING ttl_only_drop_parts = 1, old_parts_lifetime = 0",
        "SYSTEM STOP MERGES d.t",
        *["INSERT INTO d.t SELECT number + 1, number FROM numbers(4)"] * 3,
    )
    query = "SELECT count(), min(day), max(day), min(id) FROM d.t"
    wait_for_rows(reader, query, [[12, 0, 3, 1]])
    uuid = reader.fetch_value(FETCH_UUID)
    if delays_cleanup:
        writer.run_query("SYSTEM STOP CLEANUP d.t")
    run_statements(
        writer,
        "ALTER TABLE d.t DROP PARTITION 3",
        "SYSTEM START MERGES d.t",
        "OPTIMIZE TABLE d.t PARTITION 0 FINAL",
    )
    if delays_cleanup:
        wait_for_rows(reader, query, [[6, 1, 2, 2]])

    def has_removed_empty_parts():
        writer.run_query("SYSTEM START CLEANUP")
        return not writer.run_query("SELECT name FROM system.parts WHERE rows = 0")

    wait_until(has_removed_empty_parts, "the writer has no empty part")
    writer.run_query("INSERT INTO d.t VALUES (9, 1)")
    wait_for_rows(reader, query, [[7, 1, 2, 2]])
    writer.run_query("INSERT INTO d.t VALUES (9, 3)")
    wait_for_rows(reader, "SELECT id FROM d.t WHERE day = 3", [[9]])
    # A follower must reload if the writer removes an empty part before the follower has read it.
    if delays_cleanup:
        assert reader.fetch_value(FETCH_UUID) == uuid


def test_refresh_lists_only_new_parts_and_a_later_load_lists_all(servers):
    writer, reader = servers
    row_count = 200
    run_statements(
        writer,
        "INSERT INTO d.t SELECT number, number FROM numbers(100)",
        "INSERT INTO d.t SELECT number, number FROM numbers(100, 100)",
    )

    def has_short_listing():
        nonlocal row_count
        writer.run_query("INSERT INTO d.t VALUES (0, 0)")
        row_count += 1
        wait_for_rows(reader, "SELECT count() FROM d.t", [[row_count]])
        [directory] = reader.fetch_value("SELECT data_paths FROM system.tables WHERE name = 't'")
        return len(list(Path(directory).iterdir())) == 1

    for _ in range(2):
        wait_until(has_short_listing, "a refresh lists one part")
        reader.restart()
        assert reader.fetch_value("SELECT count() FROM d.t") == row_count


@pytest.mark.parametrize("part_count", [100, 200])
def test_table_gets_the_change_that_arrives_during_a_users_attach(servers, part_count):
    writer, reader = servers
    reader.write_configuration(
        "threads",
        "<clickhouse><max_active_parts_loading_thread_pool_size>1"
        "</max_active_parts_loading_thread_pool_size></clickhouse>",
    )
    reader.restart()
    writer.run_query(
        f"INSERT INTO d.t SELECT number, number FROM numbers({part_count})",
        settings={"max_partitions_per_insert_block": 0},
    )
    query = "SELECT count(), sum(id) FROM d.t"
    wait_for_rows(reader, query, writer.run_query(query))
    for day in range(1, 5):
        # Either statement can fail if the agent is replacing the table.
        find_error(reader, "DETACH TABLE d.t SYNC")
        with ThreadPoolExecutor(1) as executor:
            executor.submit(find_error, reader, "ATTACH TABLE d.t")
            writer.run_query(f"ALTER TABLE d.t DROP PARTITION {day}")
        wait_for_rows(reader, query, writer.run_query(query))
