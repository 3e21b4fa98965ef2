"""A statement that the mount refuses leaves nothing in ClickHouse's memory or in the pool."""

import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from blobpool import BlobpoolError
from clickhouse_checks import run_statements, wait_for_recovery, wait_for_rows
from clickhouse_outages import expect_failures, has_pending_commit, refuse_commits
from clickhouse_tables import MERGE_TREE, create_tables, list_ids, repeat_in_background
from harness import wait_until
from harness.clickhouse import ClickHouseError
from mount_support import get_metric
from small_disk import mount_small_disk

DEDUPLICATION = "SETTINGS non_replicated_deduplication_window = 1000"


@pytest.fixture
def servers(fleet):
    writer, reader = fleet.start_servers({"writer": ["reader"], "reader": ["writer"]})
    create_tables(writer)
    return writer, reader


def test_refused_promotion_fails_no_insert(servers):
    writer, reader = servers
    writer.run_query(f"CREATE TABLE d.t {MERGE_TREE} {DEDUPLICATION}")
    # Only the old writer refuses the handover for such a database, which CREATE no longer accepts.
    (writer.mount_directory / ".clickhouse/metadata/volatile.sql").write_text(
        "ATTACH DATABASE _\nENGINE = Memory\n"
    )
    row_ids = itertools.count()

    def insert_row():
        writer.run_query(f"INSERT INTO d.t VALUES ({next(row_ids)})")

    with repeat_in_background(*[insert_row] * 4):
        for _ in range(10):
            with pytest.raises(BlobpoolError, match="clickhouse-upgrade"):
                reader.member.client.promote("writer")
    assert list_ids(writer, "t") == list(range(next(row_ids)))


def refuse_in_cancelled_handover(fleet, servers, data_path, statement):
    """`data_path` is a file of d.t."""
    writer, reader = servers
    create_tables(writer, "other")
    with ThreadPoolExecutor() as executor:
        with refuse_commits(fleet, writer, probe_count=0):
            # The handover waits for this commit, with its tables read-only.
            executor.submit(writer.run_query, "INSERT INTO d.other VALUES (1)")
            wait_until(lambda: has_pending_commit(writer), "a commit is pending")
            executor.submit(reader.member.make_client(retry_timeout=0).promote, "writer")
            wait_until(lambda: not os.access(data_path, os.W_OK), "d.t is read-only")
            reader.member.kill()
            with pytest.raises(ClickHouseError, match="Read-only"):
                writer.run_query(statement)
            writer.member.kill()
        writer.member.restart(keep_mount=True)


def test_select_continues_during_the_reload_after_a_cancelled_handover(fleet, servers):
    writer, _ = servers
    run_statements(writer, f"CREATE TABLE d.t {MERGE_TREE}", "INSERT INTO d.t VALUES (1)")
    directory = Path(writer.fetch_value("SELECT data_paths[1] FROM system.tables WHERE name = 't'"))
    data_path = directory / "format_version.txt"
    refuse_in_cancelled_handover(fleet, servers, data_path, "RENAME TABLE d.t TO d.renamed")

    def is_reloaded():
        assert list_ids(writer, "t") == [1]
        is_in_doubt = "clickhouse_table_in_doubt" in writer.member.read_log()
        return is_in_doubt and writer.member.is_ready("write=d.t")

    wait_until(is_reloaded, "d.t is writable")


def test_table_is_reloaded_after_a_cancelled_handover_has_refused_its_statement(fleet, servers):
    writer, _ = servers
    run_statements(
        writer,
        "CREATE TABLE d.t (id UInt64) ENGINE = Join(ALL, LEFT, id) SETTINGS disk = 'blobpool'",
        "INSERT INTO d.t VALUES (1)",
    )
    [data_path] = writer.mount_directory.glob(".clickhouse/store/*/*/1.bin")
    refuse_in_cancelled_handover(fleet, servers, data_path, "INSERT INTO d.t VALUES (2)")
    wait_for_rows(writer, "SELECT id FROM d.t", [[1]])
    wait_until(lambda: writer.member.is_ready("write=d.t"), "d.t is writable")
    writer.run_query("INSERT INTO d.t VALUES (2)")
    assert list_ids(writer, "t") == [1, 2]


@pytest.mark.parametrize("has_outage", [False, True])
def test_view_keeps_its_source_after_a_refused_modify_query(fleet, servers, has_outage):
    writer, reader = servers
    create_tables(writer, "source", "new_source", "target")
    writer.run_query("CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source")
    statement = "ALTER TABLE d.view MODIFY QUERY SELECT id FROM "
    if has_outage:
        with fleet.cluster.emulator.inject_fault("throttle"):
            expect_failures(writer, statement + "d.new_source")
        wait_for_recovery(writer)
    else:
        reader.run_query(f"CREATE TABLE default.followed {MERGE_TREE}")
        wait_for_rows(writer, "SELECT id FROM default.followed", [])
        with pytest.raises(ClickHouseError, match="Operation not permitted"):
            writer.run_query(statement + "default.followed")
    run_statements(
        writer,
        "INSERT INTO d.source VALUES (1)",
        statement + "d.new_source",
        "INSERT INTO d.new_source VALUES (2)",
    )
    assert list_ids(writer, "target") == [1, 2]


@pytest.fixture
def small_writer(fleet):
    writer = fleet.create_server("writer", arguments=["--memory-limit", "128MiB"])
    with mount_small_disk(writer.member.state_directory, 128 * 2**20):
        writer.restart_with_member()
        create_tables(writer)
        yield writer


@contextmanager
def fill_state_disk(writer):
    path = writer.member.state_directory / "filler"
    with suppress(OSError), path.open("wb", buffering=0) as filler:
        while True:
            filler.write(bytes(2**20))
    yield
    path.unlink()


def commit_deferred_changes(writer):
    """Returns when the mount has no open file and has committed every dirty one."""
    wait_until(lambda: get_metric(writer.member, "mount_open_nodes") == 0, "mount_open_nodes is 0")
    writer.run_query("CREATE VIEW d.barrier AS SELECT 1")


@pytest.mark.parametrize("engine", ["Log", "TinyLog", "StripeLog"])
def test_log_insert_fails_on_a_full_state_disk(small_writer, engine):
    writer = small_writer
    run_statements(
        writer,
        f"CREATE TABLE d.t (text String) ENGINE = {engine} SETTINGS disk = 'blobpool'",
        "INSERT INTO d.t VALUES ('a')",
    )
    # StripeLog closes data.bin after the INSERT's commit, which marks it dirty again. A deferred
    # commit during the next INSERT would free the spool's memory, so no write would fail.
    commit_deferred_changes(writer)
    with fill_state_disk(writer), pytest.raises(ClickHouseError, match="No space left"):
        writer.run_query("INSERT INTO d.t SELECT randomString(1000) FROM numbers(14000)")
    wait_for_rows(writer, "INSERT INTO d.t VALUES ('b')", [])
    assert writer.run_query("SELECT text FROM d.t ORDER BY text") == [["a"], ["b"]]
    writer.restart_with_member()
    assert writer.run_query("SELECT text FROM d.t ORDER BY text") == [["a"], ["b"]]


def test_retry_after_a_full_state_disk_is_no_duplicate(small_writer):
    writer = small_writer
    # The slow codec separates ClickHouse's check of the free space from its writes.
    writer.run_query(
        f"CREATE TABLE d.t (hashes Array(UInt64) CODEC(ZSTD(22))) ORDER BY () {DEDUPLICATION}"
    )
    statement = (
        "INSERT INTO d.t SELECT arrayMap(i -> sipHash64(number, i), range(125))"
        " FROM numbers(18000) SETTINGS insert_deduplication_token = 'batch'"
    )
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(writer.run_query, statement)
        wait_until(
            lambda: any(writer.mount_directory.glob(".clickhouse/store/*/*/tmp_insert_*")),
            "the INSERT has created its part",
            interval=0.002,
        )
        writer.send_signal(signal.SIGSTOP)
        with fill_state_disk(writer):
            writer.resume()
            assert "No space left" in str(reply.exception())
    wait_for_rows(writer, statement, [])
    assert writer.fetch_value("SELECT count() FROM d.t WHERE NOT ignore(hashes)") == 18000
