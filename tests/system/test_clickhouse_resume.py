"""A restart of a member only pauses its ClickHouse."""

import itertools
import random
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clickhouse_checks import (
    count_detached_parts,
    run_statements,
    summarize_server,
    wait_for_rows,
    wait_for_summary,
)
from clickhouse_outages import HEAD_PREFIX
from harness import BLOB_PREFIX, wait_until
from mount_support import get_metric
from test_clickhouse_atomicity import DURABILITY_SCRIPTS, start_reader, start_writer

pytestmark = pytest.mark.fleet

SCRATCH_TABLE_QUERY = "SELECT name FROM system.tables WHERE database = '.blobpool'"
BATCH_SIZE = 20_000
# It holds no table, and ends with the server.
LONG_QUERY = "SELECT max(sleep(1)) FROM numbers(900) SETTINGS max_block_size = 1"


def test_statements_only_pause_while_both_members_restart(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64, hash UInt64, version UInt32) ENGINE = MergeTree ORDER BY id"
        " SETTINGS min_bytes_for_wide_part = 0",
    )
    wait_for_rows(reader, "SELECT count() FROM d.t", [[0]])
    is_stopped = threading.Event()

    def repeat_statement(server, format_statement):
        indexes = itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count())
        return len([server.run_query(format_statement(index)) for index in indexes])

    def format_insert(index):
        rows = f"numbers({index * BATCH_SIZE}, {BATCH_SIZE})"
        return f"INSERT INTO d.t SELECT number, cityHash64(number), 0 FROM {rows}"

    def format_mutation(_):
        return "ALTER TABLE d.t UPDATE version = version + 1 WHERE 1 SETTINGS mutations_sync = 1"

    def format_check(_):
        return (
            f"SELECT throwIf(countIf(hash != cityHash64(id)) OR count() % {BATCH_SIZE}"
            " OR sum(id) * 2 != count() * (count() - 1)) FROM d.t SETTINGS max_threads = 1"
        )

    clients = [(writer, format_insert), (writer, format_mutation)]
    clients += [(server, format_check) for server in (writer, reader)]
    generator = random.Random(1)
    with ThreadPoolExecutor() as executor:
        results = [executor.submit(repeat_statement, *client) for client in clients]
        try:
            for server, stop_method in [
                *itertools.product((writer, reader), ("kill", "kill", "terminate"))
            ] * 5:
                time.sleep(generator.uniform(0, 0.5))
                getattr(server.member, stop_method)()
                server.member.restart(keep_mount=True)
        finally:
            is_stopped.set()
    counts = [result.result() for result in results]
    assert min(counts) > 1
    assert writer.fetch_value("SELECT count() FROM d.t") == counts[0] * BATCH_SIZE
    assert count_detached_parts(writer) == 0
    expected = summarize_server(writer)
    wait_for_summary(reader, expected)
    wait_for_rows(reader, SCRATCH_TABLE_QUERY, [])
    writer.restart_with_member(empty_disk=True)
    assert summarize_server(writer) == expected


@pytest.mark.parametrize("script_name", DURABILITY_SCRIPTS)
@pytest.mark.parametrize("fault", ["throttle", "stall_reply"], ids=["not_applied", "applied"])
def test_statement_succeeds_if_its_member_is_killed_during_its_commit(
    start_fleet, script_name, fault
):
    fleet = start_fleet()
    writer, reader = start_writer(fleet), start_reader(fleet)
    reference = start_writer(start_fleet())
    emulator = fleet.cluster.emulator
    delay = {"delay_seconds": 60} if fault == "stall_reply" else {}
    with ThreadPoolExecutor() as executor:
        for statement in "; ".join(DURABILITY_SCRIPTS[script_name]).split("; "):
            fault_id = emulator.add_fault(
                fault,
                operations=["conditional_put"],
                access_key="writer",
                key_prefix=HEAD_PREFIX,
                **delay,
            )
            result = executor.submit(writer.run_query, statement)
            wait_until(
                lambda: result.done() or get_metric(writer.member, "mount_pending_transactions"),  # noqa: B023
                "the statement waits for a commit",
            )
            writer.member.kill()
            emulator.remove_fault(fault_id)
            writer.member.restart(keep_mount=True)
            assert result.result() == reference.run_query(statement)
            assert summarize_server(writer) == summarize_server(reference), statement
    wait_for_summary(reader, summarize_server(reference))
    writer.restart_with_member()
    assert summarize_server(writer) == summarize_server(reference)


def test_agent_continues_with_its_views(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(writer, "CREATE DATABASE d", "CREATE DATABASE dropped")
    for table in ("d.unchanged", "d.changed", "dropped.t"):
        writer.run_query(
            f"CREATE TABLE {table} ENGINE = MergeTree PARTITION BY id ORDER BY id"
            " SETTINGS min_bytes_for_wide_part = 0 AS SELECT number AS id FROM numbers(8)"
        )
    wait_for_summary(reader, summarize_server(writer))
    uuid_query = "SELECT uuid FROM system.tables WHERE name = 'unchanged'"
    uuid = reader.fetch_value(uuid_query)
    ThreadPoolExecutor().submit(reader.run_query, LONG_QUERY)

    with ThreadPoolExecutor() as executor:
        scan = executor.submit(
            reader.fetch_value,
            "SELECT sum(id + sleepEachRow(1.5)) FROM dropped.t SETTINGS max_threads = 1",
        )
        wait_for_rows(
            reader,
            "SELECT read_rows > 0 FROM system.processes WHERE query LIKE 'SELECT sum%'",
            [[1]],
        )
        reader.member.kill()
        run_statements(writer, "INSERT INTO d.changed VALUES (9)", "DROP DATABASE dropped SYNC")
        reader.member.restart(keep_mount=True)
        wait_for_rows(
            reader,
            "SELECT count() > 0 FROM system.processes WHERE query_kind = 'Drop' AND elapsed > 0.5",
            [[1]],
        )
        reader.member.restart(keep_mount=True)
        assert scan.result() == 28
    wait_for_summary(reader, summarize_server(writer))
    assert reader.fetch_value(uuid_query) == uuid
    wait_for_rows(reader, SCRATCH_TABLE_QUERY, [])
    wait_until(
        lambda: len(list(reader.mount_directory.glob(".views/store/*/*"))) == 2,
        "only the current views remain",
    )


def test_empty_database_that_is_dropped_during_a_restart_leaves_the_follower(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    writer.run_query("CREATE DATABASE dropped")
    wait_for_rows(reader, "EXISTS DATABASE dropped", [[1]])
    reader.member.kill()
    writer.run_query("DROP DATABASE dropped SYNC")
    reader.member.restart(keep_mount=True)
    wait_for_rows(reader, "EXISTS DATABASE dropped", [[0]])


def test_unrelated_query_retains_no_inherited_view_without_table(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t ENGINE = MergeTree ORDER BY id AS SELECT 1 AS id",
    )
    wait_for_summary(reader, summarize_server(writer))
    ThreadPoolExecutor().submit(reader.run_query, LONG_QUERY)
    wait_for_rows(
        reader,
        "SELECT elapsed > 0 FROM system.processes WHERE query LIKE 'SELECT max(sleep%'",
        [[1]],
    )

    # Without an own table, the reader's DROP DATABASE is refused.
    reader.run_query("CREATE VIEW d.view AS SELECT 1")
    reader.member.kill()
    writer.run_query("DROP DATABASE d SYNC")
    with ThreadPoolExecutor() as executor:
        # Like a kill before an ATTACH, this leaves a view with no table and no drop marker.
        drop = executor.submit(reader.run_query, "DROP DATABASE d SYNC")
        wait_for_rows(
            reader, "SELECT count() > 0 FROM system.processes WHERE query_kind = 'Drop'", [[1]]
        )
        reader.member.restart(keep_mount=True)
        drop.result()
    wait_until(lambda: not list(reader.mount_directory.glob(".views/store/*/*")), "no view remains")


def test_upgrade_of_the_executable_only_pauses_statements(fleet, tmp_path):
    writer = fleet.create_server("writer")
    executable = Path(shutil.copy(writer.member.command[0], tmp_path / "blobpool"))
    writer.member.command[0] = executable
    writer.restart_with_member()
    run_statements(
        writer, "CREATE DATABASE d", "CREATE TABLE d.t ORDER BY id AS SELECT toUInt64(1) AS id"
    )
    [old_version] = re.findall(r" version=([\d.]+)", writer.member.read_log())
    new_version = re.sub(r"\d", "9", old_version)
    content = executable.read_bytes().replace(
        f"{old_version}\0".encode(), f"{new_version}\0".encode()
    )
    # As tar does. The supervisor keeps running the old file.
    executable.unlink()
    executable.write_bytes(content)
    executable.chmod(0o755)
    assert writer.member.terminate() == 0
    with ThreadPoolExecutor() as executor:
        insert = executor.submit(writer.run_query, "INSERT INTO d.t SELECT 2")
        wait_for_rows(
            writer, "SELECT count() > 0 FROM system.processes WHERE query_kind = 'Insert'", [[1]]
        )
        writer.member.restart(keep_mount=True)
        insert.result()
    assert f" version={new_version}" in writer.member.read_log()
    writer.restart_with_member()
    assert writer.fetch_value("SELECT sum(id) FROM d.t") == 3


def test_local_table_is_dropped_after_the_collection_of_its_merged_parts(start_fleet):
    fleet = start_fleet(lease_ttl="5s", gc_grace="1s")
    cluster = fleet.cluster
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE DATABASE d ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        "CREATE TABLE d.t (id UInt64) ORDER BY id SETTINGS disk = 'blobpool'",
        *["INSERT INTO d.t SELECT rand64() FROM numbers(100000)"] * 3,
        "OPTIMIZE TABLE d.t FINAL",
    )
    writer.member.terminate()
    cluster.start_member("collector")
    wait_until(
        lambda: cluster.emulator.get_statistics(BLOB_PREFIX)["stored_bytes"] < 3_000_000,
        "only the merged part has a blob",
    )
    writer.member.restart(keep_mount=True)
    writer.run_query("DROP TABLE d.t SYNC", 60)
    run_statements(
        writer,
        "CREATE DATABASE pooled",
        "CREATE TABLE pooled.t ORDER BY id AS SELECT 1 AS id",
    )
    assert "mount_stopped" not in writer.member.read_log()


def test_killed_client_exits_while_its_close_waits_for_the_member(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE DATABASE d")
    writer.run_query("CREATE TABLE d.t (id UInt8) ENGINE = MergeTree ORDER BY id")
    [[directory]] = writer.run_query("SELECT data_paths[1] FROM system.tables WHERE name = 't'")
    # Of a part's files, only this one's close is a synchronous request.
    script = 'mkdir "$0" && exec 3>"$0/checksums.txt" && echo && read -r line'
    command = ["sh", "-c", script, f"{directory}/tmp_insert_all_1_1_0"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert client.stdout.readline()
        writer.member.kill()
        client.kill()
        client.wait(timeout=20)
