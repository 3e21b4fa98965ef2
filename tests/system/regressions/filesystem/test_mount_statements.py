"""A ClickHouse statement that the pool cannot commit fails whole, and the member continues."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from clickhouse_checks import wait_for_rows
from clickhouse_outages import get_head_writes_per_commit, start_servers_without_witness
from harness import BLOB_PREFIX, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Server
from mount_objects import list_part_names

MOVE = "ALTER TABLE default.recent MOVE PARTITION tuple() TO TABLE default.archive"
SCAN = (
    "SELECT sum(id) FROM (SELECT id FROM default.recent UNION ALL SELECT id FROM default.archive)"
)


def try_query(server, statement):
    """Returns None if `statement` fails."""
    with suppress(ClickHouseError):
        return server.run_query(statement, timeout=90)


def poll_for_rows(server, query, rows, timeout=90):
    with suppress(TimeoutError):
        return wait_until(lambda: try_query(server, query) == rows, query, timeout=timeout)


def get_table_directory(server, table):
    return Path(
        server.fetch_value(f"SELECT data_paths[1] FROM system.tables WHERE name = '{table}'")
    )


@contextmanager
def pause_in_commit(cluster, server, statement, probe_count=1):
    """Yields the future of `statement`, and pauses the member while its commit is pending."""
    rule = {"key_prefix": "pool/heads/", "operations": ["conditional_put"]}
    time.sleep(1)  # Earlier deferred changes are committed.
    cluster.emulator.add_fault(
        "throttle",
        access_key=server.member.access_key,
        skip_count=probe_count * get_head_writes_per_commit(server),
        **rule,
    )
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_query, server, statement)
        time.sleep(1.5)
        server.member.pause()
        try:
            cluster.emulator.clear_faults()
            yield outcome
        finally:
            server.member.resume()


def start_failover_pair(fleet):
    servers = [
        fleet.create_server("db1"),
        fleet.create_server("db2", arguments=["--failover-for", "db1"]),
    ]
    map_in_parallel(Server.restart_with_member, servers)
    servers[0].run_query("CREATE DATABASE shop")
    servers[0].run_query("CREATE TABLE shop.orders (id UInt64) ORDER BY id")
    servers[0].member.wait_for_successor()
    return servers


def start_move_pair(fleet, part_count):
    db1, db2 = start_servers_without_witness(fleet, {"db1": [], "db2": ["db1"]})
    for table in ("recent", "archive"):
        db1.run_query(
            f"CREATE TABLE default.{table} (id UInt64) ORDER BY id "
            "SETTINGS max_bytes_to_merge_at_max_space_in_pool = 1"
        )
    db1.run_query(
        f"INSERT INTO default.recent SELECT 1 FROM numbers({part_count}) "
        "SETTINGS max_block_size = 1, min_insert_block_size_rows = 1"
    )
    assert poll_for_rows(db2, SCAN, [[part_count]])
    return db1, db2


def test_name_that_is_not_utf8_is_refused(fleet):
    [server] = fleet.start_servers({"db1": []})
    server.run_query("CREATE TABLE t (id UInt64) ORDER BY id")
    for statement in (
        r"CREATE TABLE `caf\xE9` (id UInt64) ORDER BY id",
        r"RENAME TABLE t TO `caf\xE9`",
        r"CREATE DATABASE `caf\xE9`",
    ):
        assert try_query(server, statement) is None
    server.run_query("INSERT INTO t VALUES (1)")


@pytest.mark.parametrize("table", ["default.archive", "default.recent"])
def test_pending_move_is_rejected_in_both_tables(fleet, table):
    db1, db2 = start_move_pair(fleet, 1)
    with pause_in_commit(fleet.cluster, db1, MOVE):
        db2.member.client.promote("db1", table=table)
    assert poll_for_rows(db1, SCAN, [[1]])
    db1.stop_with_member()
    db1.restart_with_member()
    for server in (db1, db2):
        assert poll_for_rows(server, SCAN, [[1]])


def test_promotion_during_a_move_keeps_the_target_readable(fleet):
    db1, db2 = start_move_pair(fleet, 200)
    directory = get_table_directory(db1, "recent")
    initial_parts = set(directory.glob("all_*"))
    with ThreadPoolExecutor() as executor:
        executor.submit(try_query, db1, MOVE)
        wait_until(
            lambda: set(directory.glob("all_*")) - initial_parts,
            "a part is covered",
            interval=0.001,
        )
        db2.member.client.promote("db1", table="default.recent")
    assert poll_for_rows(db1, SCAN, [[200]])


def test_former_writer_keeps_the_files_of_a_log_table(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    old.run_query("CREATE TABLE t (id UInt32) ENGINE = TinyLog SETTINGS disk = 'blobpool'")
    old.run_query("INSERT INTO t VALUES (1)")
    assert poll_for_rows(new, "SELECT id FROM t", [[1]])
    path = get_table_directory(old, "t") / "id.bin"
    initial_size = path.stat().st_size
    time.sleep(1)  # The INSERT's deferred change is committed.
    with ThreadPoolExecutor() as executor:
        with fleet.cluster.emulator.inject_fault(
            "stall_reply", access_key=old.member.access_key, delay_seconds=1
        ):
            executor.submit(try_query, old, "INSERT INTO t SELECT 2")
            wait_until(lambda: path.stat().st_size > initial_size, "an append", interval=0.01)
            time.sleep(0.5)
            old.member.pause()
        old.send_signal(signal.SIGSTOP)
        try:
            new.member.client.promote("old")
            new.run_query("INSERT INTO t VALUES (3)")
            position = new.member.client.insert_part("other", "p1", {"a": b"1"}).position
            old.member.resume()
            old.member.client.list_parts("other", min_position=position)
            time.sleep(1)
            assert path.exists()
        finally:
            old.member.resume()
            old.resume()


@pytest.mark.parametrize("window", [0, 100])
def test_table_is_reloaded_after_another_interface_has_dropped_a_part(fleet, window):
    [server] = fleet.start_servers({"db1": []})
    server.run_query(
        "CREATE TABLE t (id UInt64) PARTITION BY id ORDER BY id"
        f" SETTINGS non_replicated_deduplication_window = {window}"
    )
    for value in (1, 2):
        server.run_query(f"INSERT INTO t VALUES ({value})")
    wait_until(
        lambda: "1_1_1_0" in list_part_names(server.member, "default.t"), "the part has its name"
    )
    server.member.client.drop_part("default.t", "1_1_1_0")
    assert poll_for_rows(server, "SELECT count() FROM t", [[1]], timeout=15)
    wait_for_rows(server, "INSERT INTO t VALUES (1)", [])
    assert server.run_query("SELECT id FROM t ORDER BY id") == [[1], [2]]


@pytest.mark.parametrize("probe_count", [0, 1])
def test_database_rename_agrees_with_the_pool_after_a_failover(fleet, probe_count):
    db1, db2 = start_failover_pair(fleet)
    assert poll_for_rows(db2, "SELECT count() FROM shop.orders", [[0]])
    with pause_in_commit(
        fleet.cluster, db1, "RENAME DATABASE shop TO store", probe_count
    ) as outcome:
        wait_until(lambda: "failover_finished" in db2.member.read_log(), "db2 has the tables")
    database = "shop" if outcome.result() is None else "store"
    query = "SELECT database FROM system.tables WHERE name = 'orders'"
    assert all(poll_for_rows(server, query, [[database]], timeout=15) for server in (db2, db1))


def test_database_rename_is_reverted_for_the_tables_that_stay(fleet):
    db1, db2 = start_servers_without_witness(fleet, {"db1": [], "db2": ["db1"]})
    db1.run_query("CREATE DATABASE shop")
    for table in ("promoted", "staying"):
        db1.run_query(f"CREATE TABLE shop.{table} ORDER BY id AS SELECT 1 AS id")
    with pause_in_commit(fleet.cluster, db1, "RENAME DATABASE shop TO store") as outcome:
        db2.member.client.promote("db1", table="shop.promoted")
    assert outcome.result() is None
    db1.run_query("INSERT INTO shop.staying VALUES (2)")
    query = "SELECT sum(id), (SELECT id FROM shop.promoted) FROM shop.staying"
    assert all(poll_for_rows(server, query, [[3, 1]]) for server in (db1, db2))
    db1.stop_with_member()
    db1.restart_with_member()
    assert poll_for_rows(db1, query, [[3, 1]])
    assert db1.run_query("SHOW DATABASES LIKE 'store'") == []


def test_view_keeps_its_inner_table_after_a_rejected_drop(fleet):
    db1, db2 = start_failover_pair(fleet)
    db1.run_query(
        "CREATE MATERIALIZED VIEW shop.totals ENGINE = MergeTree ORDER BY id "
        "AS SELECT id FROM shop.orders"
    )
    query = "SELECT id FROM shop.totals"
    assert poll_for_rows(db2, query, [])
    with pause_in_commit(fleet.cluster, db1, "DROP VIEW shop.totals", probe_count=0):
        wait_until(lambda: db2.member.is_ready("write=shop.orders"), "db2 writes the table")
    db2.run_query("INSERT INTO shop.orders VALUES (1)")
    assert poll_for_rows(db1, query, [[1]])
    db1.member.client.promote("db2", failback=True)
    assert poll_for_rows(db1, query, [[1]], timeout=15)


@pytest.mark.long
def test_member_outlasts_the_copy_of_a_collected_part(fleet):
    [writer] = fleet.start_servers({"writer": []})
    columns = ", ".join(f"c{index} UInt64 DEFAULT rand64({index})" for index in range(20))
    for table in ("source", "target"):
        writer.run_query(
            f"CREATE TABLE {table} ({columns}) ORDER BY () SETTINGS "
            "min_bytes_for_wide_part = 0, max_bytes_to_merge_at_max_space_in_pool = 0"
        )
    writer.run_query(
        "INSERT INTO source (c0) SELECT number FROM numbers(100000) "
        "SETTINGS max_block_size = 1000, min_insert_block_size_rows = 1"
    )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    collector = fleet.cluster.start_member("collector")
    directory = get_table_directory(writer, "target")

    def is_source_collected():
        fleet.cluster.run_cli("gc", "--server", collector.url, check=False)
        return sum(fleet.cluster.store.list_objects(BLOB_PREFIX).values()) < 1_000_000

    with ThreadPoolExecutor() as executor:
        copy = executor.submit(
            try_query, writer, "ALTER TABLE target ATTACH PARTITION tuple() FROM source"
        )
        wait_until(
            lambda: copy.done() or list(directory.glob("tmp_*")), "a part is staged", interval=0.005
        )
        writer.run_query("DROP TABLE source")
        wait_until(lambda: copy.done() or list(directory.glob("all_*")), "a rename", interval=0.001)
        writer.pause()
        writer.member.pause()
        try:
            with suppress(TimeoutError):  # The statement may have been committed before the pause.
                wait_until(is_source_collected, "the blobs are deleted", timeout=50, interval=1)
        finally:
            writer.member.resume()
            writer.resume()
    assert "mount_stopped" not in writer.member.read_log()
    row_count = 0 if "mount_changes_rejected" in writer.member.read_log() else 100_000
    wait_for_rows(writer, "SELECT count(), countIf(c0 < 100000) FROM target", [[row_count] * 2])
    wait_for_rows(writer, "INSERT INTO target (c0) VALUES (1)", [])
