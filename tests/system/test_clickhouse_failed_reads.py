"""ClickHouse never computes a result from a read that has failed."""

import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from clickhouse_checks import count_detached_parts, wait_for_rows
from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import ClickHouseError
from pool_objects import delete_object, read_object, write_object

PENDING_MUTATIONS_QUERY = "SELECT latest_fail_reason FROM system.mutations WHERE NOT is_done"
WIDE_QUERY = "SELECT sum(id), sum(value) FROM d.wide"


def start_with_uncached_column(fleet, role):
    """Returns a server whose WIDE_QUERY needs only value.bin from the store, and its result."""
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE DATABASE d")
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
    server.member.command += ["--mount-resume-timeout", "1s"]
    server.restart_with_member(empty_disk=True)
    wait_for_rows(server, "SELECT sum(id) FROM d.wide", [[900000]])
    server.run_query("SYSTEM PREWARM MARK CACHE d.wide")
    return server, expected


@pytest.mark.parametrize(
    ("role", "statement"),
    [
        ("writer", WIDE_QUERY),
        ("reader", WIDE_QUERY),
        ("reader", f"{WIDE_QUERY} PREWHERE value > 0"),
        ("reader", f"{WIDE_QUERY} SETTINGS use_uncompressed_cache = 1"),
        ("reader", f"{WIDE_QUERY} SETTINGS local_filesystem_read_method = 'pread_threadpool'"),
        ("writer", "OPTIMIZE TABLE d.wide FINAL"),
        ("writer", "INSERT INTO d.wide SELECT * FROM d.wide"),
        (
            "writer",
            "ALTER TABLE d.wide UPDATE value = value + 0 WHERE 1 SETTINGS mutations_sync = 1",
        ),
    ],
)
def test_missing_blob_of_a_column_never_gives_default_values(fleet, role, statement):
    server, expected = start_with_uncached_column(fleet, role)
    cluster = fleet.cluster
    sizes = cluster.store.list_objects(BLOB_PREFIX)
    key = max(sizes, key=sizes.get)
    content = read_object(cluster, key)
    delete_object(cluster, key)

    with pytest.raises(ClickHouseError, match="Code: "):
        server.run_query(statement, timeout=60)
    assert "mount_read_failed" in server.member.read_log()
    wait_until(lambda: "mount_reads_failing" in list_problem_kinds(server), "a reported problem")

    write_object(cluster, key, content)
    wait_for_rows(server, PENDING_MUTATIONS_QUERY, [])
    query = statement if statement.startswith(WIDE_QUERY) else WIDE_QUERY
    assert server.run_query(query) == expected
    assert count_detached_parts(server) == 0


def list_problem_kinds(server):
    status = server.member.client.request_json("GET", "/v1/status")
    return [problem["kind"] for problem in status["problems"]]


def test_mutation_never_skips_a_part_whose_condition_is_unreadable(fleet):
    server, _ = start_with_uncached_column(fleet, "writer")
    mutation = "ALTER TABLE d.wide DELETE WHERE value != 0 SETTINGS mutations_sync = 1"
    with (
        fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX, operations=["get"]),
        pytest.raises(ClickHouseError, match="Code: "),
    ):
        server.run_query(mutation, timeout=60)
    wait_for_rows(server, PENDING_MUTATIONS_QUERY, [])
    assert server.fetch_value("SELECT count() FROM d.wide") == 0


@pytest.mark.parametrize("clause", ["WHERE", "PREWHERE"])
def test_cancelled_query_caches_no_result_of_its_condition(fleet, clause):
    server, _ = start_with_uncached_column(fleet, "writer")
    query = f"SELECT sum(id) FROM d.wide {clause} value != 0"
    with (
        fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX, operations=["get"]),
        pytest.raises(ClickHouseError, match="Code: "),
    ):
        server.run_query(query, timeout=60)
    wait_for_rows(server, query, [[900000]])


@pytest.mark.parametrize("method", ["kill_query", "max_execution_time"])
def test_client_can_cancel_a_read_from_a_slow_store(fleet, method):
    server, expected = start_with_uncached_column(fleet, "reader")
    query = f"{WIDE_QUERY} SETTINGS max_execution_time = {int(method == 'max_execution_time')}"
    with (
        ThreadPoolExecutor() as executor,
        fleet.cluster.emulator.inject_fault(
            "bandwidth", key_prefix=BLOB_PREFIX, bytes_per_second=10_000
        ),
    ):
        result = executor.submit(server.run_query, query, timeout=60)
        if method == "kill_query":
            kill = "KILL QUERY WHERE startsWith(query, 'SELECT sum') AND elapsed > 1 SYNC"
            wait_until(lambda: server.run_query(kill, timeout=60), "the query has ended")
        with pytest.raises(ClickHouseError, match="Code: "):
            result.result()
    if method == "kill_query":
        assert "clickhouse_queries_cancelled" not in server.member.read_log()
    wait_for_rows(server, WIDE_QUERY, expected)


def test_scan_fails_if_its_dropped_part_is_collected_during_a_lapse(fleet):
    reader, _ = start_with_uncached_column(fleet, "reader")
    cluster, writer = fleet.cluster, fleet.servers[0]
    # Otherwise the writer would download the column for the reader.
    writer.member.command += ["--cache-group", "none"]
    writer.restart_with_member()
    sizes = cluster.store.list_objects(BLOB_PREFIX)
    key = max(sizes, key=sizes.get)
    with ThreadPoolExecutor() as executor:
        with cluster.emulator.inject_fault(
            "throttle", key_prefix=key, access_key=reader.member.access_key
        ):
            query = executor.submit(reader.run_query, WIDE_QUERY, timeout=120)
            wait_until(lambda: has_opened_column(reader), "the query has opened its column")
            wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "a failed GET")
            writer.run_query("DROP TABLE d.wide SYNC")
            wait_for_rows(reader, "EXISTS TABLE d.wide", [[0]])
            # The reader's own commit makes its drop durable.
            reader.member.client.insert_part("other", "p", {"file": b"content"})
            reader.member.pause()
        cluster.run_cli("gc", "resume", *cluster.pool_arguments)
        wait_until(
            lambda: key not in cluster.store.list_objects(BLOB_PREFIX),
            "a collected blob",
            interval=0.5,
        )
        reader.member.resume()
        with pytest.raises(ClickHouseError, match="Code: "):
            query.result()


def has_opened_column(server):
    return any(path.name.startswith("value.bin") for path in server.list_open_paths())


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
@pytest.mark.parametrize("role", ["writer", "reader"])
def test_query_fails_if_its_member_stops_during_a_read(fleet, role, stop_method):
    server, _ = start_with_uncached_column(fleet, role)
    emulator = fleet.cluster.emulator
    emulator.add_fault("throttle", key_prefix=BLOB_PREFIX, operations=["get"])

    with ThreadPoolExecutor() as executor:
        query = executor.submit(server.run_query, f"{WIDE_QUERY} SETTINGS max_threads = 1")
        try:
            wait_until(lambda: has_opened_column(server), "the query has opened its column")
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


def test_only_clickhouse_and_readers_of_wide_columns_are_killed_with_the_member(fleet):
    writer, _ = start_with_uncached_column(fleet, "writer")
    part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE table = 'wide'"))

    with contextlib.ExitStack() as stack:
        first_reader = stack.enter_context(start_shell('exec 3<"$0"', part / "id.bin"))
        former_reader = stack.enter_context(start_shell(': <"$0"', part / "id.bin"))
        other_reader = stack.enter_context(start_shell('exec 3<"$0"', part / "count.txt"))
        last_reader = stack.enter_context(start_shell('exec 3<"$0"; : <"$0"', part / "id.bin"))
        for process in psutil.Process(writer.member.pid).children():
            process.kill()
        writer.member.kill()
        with pytest.raises(OSError, match=r"not connected|connection abort"):
            os.statvfs(writer.mount_directory)

    assert first_reader.returncode == last_reader.returncode == -signal.SIGKILL
    assert former_reader.returncode == other_reader.returncode == 0
    assert writer.wait_for_exit() == -signal.SIGKILL


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a PID namespace")
@pytest.mark.parametrize("has_pid_namespace", [False, True])
def test_callers_are_identified_across_processes(fleet, has_pid_namespace):
    server, expected = start_with_uncached_column(fleet, "writer")
    if has_pid_namespace:
        server.command = ["unshare", "--pid", "--mount-proc", "--kill-child", *server.command]
        server.restart()
    part = server.fetch_value("SELECT path FROM system.parts WHERE table = 'wide'")
    with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
        if has_pid_namespace:
            with pytest.raises(ClickHouseError, match="Code: "):
                server.run_query(WIDE_QUERY, timeout=60)
        else:
            command = ["sha256sum", f"{part}value.bin"]
            result = subprocess.run(command, capture_output=True, timeout=60, check=False)
            assert b"Connection timed out" in result.stderr, result.stdout
    wait_for_rows(server, WIDE_QUERY, expected)
