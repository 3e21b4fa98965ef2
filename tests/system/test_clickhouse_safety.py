"""ClickHouse acknowledges nothing that the pool lacks, whatever fails and whatever is set."""

import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from clickhouse_checks import (
    count_detached_parts,
    run_statements,
    summarize_table,
    wait_for_result,
    wait_for_rows,
)
from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import ClickHouseError
from pool_checks import get_blob_bytes
from pool_objects import delete_object, read_object, write_object

WIDE_QUERY = "SELECT sum(id), sum(value) FROM d.wide"


def start_writer(fleet, settings="index_granularity = 8192"):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE DATABASE d",
        f"CREATE TABLE d.t (id UInt64) ENGINE = MergeTree ORDER BY id SETTINGS {settings}",
        "INSERT INTO d.t SELECT cityHash64(number) FROM numbers(100000)",
    )
    return writer


def test_server_that_has_missed_another_writers_inserts_writes_only_after_its_restart(fleet):
    [first] = fleet.start_servers({"first": []}, has_agent=False)
    [second] = fleet.start_servers({"second": ["first"]})
    run_statements(first, "CREATE DATABASE d", "CREATE TABLE d.t (id UInt64) ORDER BY id")
    first.run_query("INSERT INTO d.t VALUES (1)")
    fleet.cluster.run_cli("promote", "--from", "first", "--server", second.member.url)
    second.restart()
    run_statements(
        second, "ALTER TABLE d.t ADD COLUMN value UInt8", "INSERT INTO d.t VALUES (2, 2)"
    )
    fleet.cluster.run_cli("promote", "--from", "second", "--server", first.member.url)
    # Another program's read of this file is no load of the table.
    [version_file] = first.mount_directory.glob(".clickhouse/store/*/*/format_version.txt")
    assert version_file.read_text() == "1"
    for statement in [
        "INSERT INTO d.t VALUES (3)",
        "ALTER TABLE d.t MODIFY COMMENT ''",
        "DROP TABLE d.t",
    ]:
        with pytest.raises(ClickHouseError, match="Read-only file system"):
            first.run_query(statement)
    first.restart()
    first.run_query("INSERT INTO d.t VALUES (4, 4)")
    assert first.run_query("SELECT * FROM d.t ORDER BY id") == [[1, 0], [2, 2], [4, 4]]


def test_database_that_looks_empty_keeps_its_promoted_tables(fleet):
    old = start_writer(fleet)
    [new] = fleet.start_servers({"new": []}, has_agent=False)
    new.run_query("CREATE DATABASE d")
    new.member.client.promote(old.name)
    with pytest.raises(ClickHouseError, match="filesystem error"):
        new.run_query("DROP DATABASE d")
    assert "restart ClickHouse" in new.member.read_log()
    new.restart()
    assert new.fetch_value("SELECT count() FROM d.t") == 100000

    run_statements(new, "DETACH TABLE d.t", "DROP DATABASE d")
    assert "d.t" not in [table.name for table in new.member.client.list_tables()]


def test_status_reports_a_clickhouse_that_does_not_apply_changes(fleet):
    writer = start_writer(fleet)
    [reader] = fleet.start_servers({"reader": ["writer"]})

    def get_status():
        return fleet.cluster.run_cli("status", "--server", writer.member.url, check=False).stdout

    reader.pause()
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: "on reader, ClickHouse is" in get_status(), "a warning", interval=0.5)
    reader.resume()
    wait_until(lambda: "the pool is healthy" in get_status(), "no warning", interval=0.5)


def test_outage_refuses_new_inserts_and_blocks_reads_until_it_ends(fleet):
    writer = start_writer(fleet)
    expected = summarize_table(writer, "d.t")
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    with ThreadPoolExecutor() as executor:
        with fleet.cluster.emulator.inject_fault("throttle"):
            cold_read = executor.submit(summarize_table, writer, "d.t")
            writer.member.wait_for_state("lapsed")
            with pytest.raises(ClickHouseError, match="Resource temporarily unavailable"):
                writer.run_query("INSERT INTO d.t VALUES (1)", timeout=60)
            assert not cold_read.done()
        assert cold_read.result() == expected
    wait_for_result(lambda: writer.run_query("INSERT INTO d.t VALUES (2)"), [])
    writer.restart_with_member()
    assert writer.run_query("SELECT id FROM d.t WHERE id < 10") == [[2]]
    assert count_detached_parts(writer) == 0


def start_with_uncached_column(fleet, role):
    """Returns a server whose WIDE_QUERY needs only value.bin from the store, and its result."""
    writer = start_writer(fleet)
    cluster = fleet.cluster
    # Repacking would move the column out of the largest blob, and next to files that are read.
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    writer.run_query(
        "CREATE TABLE d.wide ORDER BY id SETTINGS min_bytes_for_wide_part = 0 AS"
        " SELECT 1 AS id, rand64() AS value FROM numbers(900000)"
    )
    expected = writer.run_query(WIDE_QUERY)
    writer.stop_with_member()
    server = writer if role == "writer" else fleet.create_server("reader", follow=["writer"])
    server.restart_with_member(empty_disk=True)
    wait_for_rows(server, "SELECT sum(id) FROM d.wide", [[900000]])
    server.run_query("SYSTEM PREWARM MARK CACHE d.wide")
    return server, expected


@pytest.mark.parametrize(
    ("role", "statement"),
    [("writer", WIDE_QUERY), ("reader", WIDE_QUERY), ("writer", "OPTIMIZE TABLE d.wide FINAL")],
)
def test_missing_blob_of_a_column_never_gives_default_values(fleet, role, statement):
    server, expected = start_with_uncached_column(fleet, role)
    cluster = fleet.cluster
    sizes = cluster.store.list_objects(BLOB_PREFIX)
    key = max(sizes, key=sizes.get)
    content = read_object(cluster, key)
    delete_object(cluster, key)

    with ThreadPoolExecutor() as executor:
        blocked_statement = executor.submit(server.run_query, statement)
        try:
            wait_until(lambda: "mount_read_failed" in server.member.read_log(), "a failed read")
            with pytest.raises(TimeoutError):
                blocked_statement.result(timeout=2)
        finally:
            write_object(cluster, key, content)
        assert blocked_statement.result() == (expected if statement == WIDE_QUERY else [])
    wait_for_result(lambda: server.run_query(WIDE_QUERY), expected)


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
@pytest.mark.parametrize("role", ["writer", "reader"])
def test_query_fails_if_its_member_stops_during_a_read(fleet, role, stop_method):
    server, _ = start_with_uncached_column(fleet, role)
    emulator = fleet.cluster.emulator
    emulator.add_fault("throttle", key_prefix=BLOB_PREFIX, operations=["get"])

    def has_opened_column():
        return any(path.name == "value.bin" for path in server.list_open_paths())

    with ThreadPoolExecutor() as executor:
        query = executor.submit(server.run_query, f"{WIDE_QUERY} SETTINGS max_threads = 1")
        try:
            wait_until(has_opened_column, "the query has opened its column")
            fault_count = emulator.get_statistics()["fault_count"]
            wait_until(
                lambda: emulator.get_statistics()["fault_count"] > fault_count + 3, "a retry"
            )
        finally:
            getattr(server.member, stop_method)()
        with pytest.raises(ClickHouseError):
            query.result()
    assert server.wait_for_exit() == -signal.SIGKILL


@contextlib.contextmanager
def start_shell(script, path):
    """Yields a process that has run `script` with $0 = `path`, and exits when its input ends."""
    command = ["sh", "-ec", f"{script}; echo; read line || true", path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == b"\n"
        yield shell


def kill_watchdog(member):
    [watchdog] = psutil.Process(member.pid).children()
    watchdog.kill()
    wait_until(
        lambda: watchdog.num_threads() == 1 and watchdog.status() == "zombie",
        "the watchdog has exited",
    )


def test_next_open_of_a_known_reader_replaces_a_dead_watchdog(fleet):
    writer = start_writer(fleet, "min_bytes_for_wide_part = 0")
    part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE table = 't'"))
    with start_shell('exec 3<"$0"; echo; read line; : <"$0"', part / "id.bin") as reader:
        kill_watchdog(writer.member)
        os.write(reader.stdin.fileno(), b"\n")
        assert reader.stdout.readline() == b"\n"
        writer.member.kill()
        assert reader.wait(timeout=60) == -signal.SIGKILL


def test_only_readers_of_wide_columns_are_killed_with_the_member(fleet):
    writer = start_writer(fleet, "min_bytes_for_wide_part = 0")
    part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE table = 't'"))

    with contextlib.ExitStack() as stack:
        first_reader = stack.enter_context(start_shell('exec 3<"$0"', part / "id.bin"))
        kill_watchdog(writer.member)
        former_reader = stack.enter_context(start_shell(': <"$0"', part / "id.bin"))
        other_reader = stack.enter_context(start_shell('exec 3<"$0"', part / "count.txt"))
        last_reader = stack.enter_context(start_shell('exec 3<"$0"; : <"$0"', part / "id.bin"))
        writer.member.kill()
        # This call ends only when the watchdog closes the connection.
        with pytest.raises(OSError, match=r"not connected|connection abort"):
            os.statvfs(writer.mount_directory)

    assert first_reader.returncode == last_reader.returncode == -signal.SIGKILL
    assert former_reader.returncode == other_reader.returncode == 0
    assert writer.run_query("SELECT 1") == [[1]]
    assert writer.member.read_log().count("mount_reader_killed") == 2


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
def test_no_write_succeeds_without_the_mount(fleet, stop_method):
    writer = start_writer(fleet)
    expected = summarize_table(writer, "d.t")
    getattr(writer.member, stop_method)()
    for statement in [
        "INSERT INTO d.t VALUES (1)",
        "CREATE TABLE d.u (id UInt8) ENGINE = MergeTree ORDER BY id",
        "CREATE DATABASE e",
        "TRUNCATE TABLE d.t",
    ]:
        with pytest.raises(ClickHouseError, match="Code: "):
            writer.run_query(statement)
    with pytest.raises(RuntimeError, match="ClickHouse failed to start"):
        writer.restart()
    writer.restart_with_member()
    assert summarize_table(writer, "d.t") == expected


@pytest.mark.fleet
@pytest.mark.parametrize(
    ("settings", "statement"),
    [
        ("fsync_part_directory = 0", "INSERT INTO d.t VALUES (1)"),
        ("fsync_part_directory = 0", "TRUNCATE TABLE d.t"),
        ("fsync_after_insert = 1", "INSERT INTO d.t VALUES (1)"),
        (
            "fsync_after_insert = 0",
            "ALTER TABLE d.t ADD COLUMN c UInt8 SETTINGS fsync_metadata = 0",
        ),
        (
            "always_use_copy_instead_of_hardlinks = 1, min_bytes_for_wide_part = 0",
            "DELETE FROM d.t WHERE id % 2 = 0",
        ),
    ],
)
def test_statement_is_durable_at_its_reply_whatever_the_settings(fleet, settings, statement):
    writer = start_writer(fleet, settings)
    initial_summary = summarize_table(writer, "d.t")
    # A statement that does not wait for its commit ends while the store still refuses it.
    fleet.cluster.emulator.add_fault("throttle", operations=["put"], duration_seconds=2)
    writer.run_query(statement)
    expected = summarize_table(writer, "d.t")
    writer.restart_with_member()
    assert summarize_table(writer, "d.t") == expected != initial_summary


def test_insert_never_replaces_a_part_of_another_interface(fleet):
    writer = start_writer(fleet)
    client = writer.member.client
    client.insert_part("d.t", "all_2_2_0", {"file": b"content"})
    wait_until((writer.mount_directory / "d.t").exists, "the mount shows the part")
    with pytest.raises(ClickHouseError, match="Operation not permitted"):
        writer.run_query("INSERT INTO d.t VALUES (1)")
    assert client.read_file("d.t", "all_2_2_0", "file") == b"content"
    client.drop_part("d.t", "all_2_2_0")
    wait_for_rows(writer, "INSERT INTO d.t VALUES (1)", [])


def test_mutation_beside_empty_part_is_durable_at_its_reply(start_fleet):
    writer = start_writer(start_fleet(latency="s3"), "old_parts_lifetime = 480")
    run_statements(
        writer,
        "TRUNCATE TABLE d.t",
        "INSERT INTO d.t VALUES (1), (2)",
        "DELETE FROM d.t WHERE id = 1",
    )
    writer.member.kill()
    writer.member.restart()
    part_names = [part.name for part in writer.member.client.list_parts("d.t")]
    assert "all_2_2_0_3" in part_names


def test_dropped_table_frees_its_blobs_although_a_reader_has_loaded_it(fleet):
    writer = start_writer(fleet, "old_parts_lifetime = 480")
    [reader] = fleet.start_servers({"reader": ["writer"]})
    writer.run_query("OPTIMIZE TABLE d.t FINAL")
    wait_for_result(lambda: summarize_table(reader, "d.t"), summarize_table(writer, "d.t"))
    assert get_blob_bytes(fleet.cluster) > 800_000
    writer.run_query("DROP TABLE d.t SYNC")
    wait_until(lambda: get_blob_bytes(fleet.cluster) < 10_000, "the table's blobs are freed")
