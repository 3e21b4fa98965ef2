"""A writer that loses tables while it has uncommitted changes."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import wait_for_result, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids, repeat_in_background
from harness import wait_until
from harness.clickhouse import ClickHouseError


@pytest.mark.parametrize("fault", ["throttle", "pause"])
def test_fenced_writer_keeps_writing_its_other_table(fleet, fault):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "moved", "kept")
    row_ids = itertools.count()
    acknowledged_ids = {"moved": set(), "kept": set()}

    def try_insert(table):
        row_id = next(row_ids)
        with contextlib.suppress(ClickHouseError):
            old.run_query(f"INSERT INTO d.{table} VALUES ({row_id})")
            acknowledged_ids[table].add(row_id)

    def wait_for_inserts(table):
        row_count = len(acknowledged_ids[table]) + 10
        wait_until(lambda: len(acknowledged_ids[table]) > row_count, f"{table} accepts inserts")

    with repeat_in_background(*[lambda: try_insert("moved"), lambda: try_insert("kept")] * 2):
        wait_for_inserts("moved")
        with contextlib.ExitStack() as faults:
            if fault == "throttle":
                faults.enter_context(fleet.cluster.emulator.inject_fault(fault, access_key="old"))
            else:
                old.member.pause()
                faults.callback(old.member.resume)
            new.member.client.promote("old", table="d.moved")
        moved_ids = list_ids(new, "moved")
        wait_for_inserts("kept")

    assert acknowledged_ids["moved"] <= set(moved_ids)
    wait_for_result(lambda: list_ids(old, "moved"), moved_ids)
    kept_ids = list_ids(old, "kept")
    assert acknowledged_ids["kept"] <= set(kept_ids)
    wait_for_result(lambda: list_ids(new, "kept"), kept_ids)

    old.member.client.promote("new", failback=True)
    assert list_ids(old, "moved") == moved_ids
    assert "mount_stopped" not in old.member.read_log()


def test_attach_that_began_before_a_promotion_cannot_succeed(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "moved")
    old.run_query("INSERT INTO d.moved VALUES (1)")
    old.run_query("DETACH TABLE d.moved PERMANENTLY SYNC")
    [flag_path] = old.mount_directory.glob(".clickhouse/store/*/*/moved.sql.detached")
    old.pause()
    new.member.client.promote("old")

    # The last call of ATTACH TABLE, which takes ENOENT for success.
    with pytest.raises(OSError, match="Read-only"):
        flag_path.unlink()

    old.resume()
    wait_for_result(lambda: new.run_query("ATTACH TABLE IF NOT EXISTS d.moved"), [])
    new.run_query("INSERT INTO d.moved VALUES (2)")
    wait_for_result(lambda: list_ids(old, "moved"), [1, 2])


def test_old_writer_cannot_read_an_interrupted_insert_into_a_log_table(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    old.run_query("CREATE DATABASE d")
    old.run_query("CREATE TABLE d.t (a UInt8, b UInt8) ENGINE = TinyLog SETTINGS disk = 'blobpool'")
    old.run_query("INSERT INTO d.t VALUES (1, 1)")
    [path] = old.mount_directory.glob(".clickhouse/store/*/*/a.bin")
    with path.open("ab") as file:
        file.write(path.read_bytes())
    old.pause()
    new.member.client.promote("old")

    assert path.with_stem("b").read_bytes()
    with pytest.raises(BlockingIOError):
        path.read_bytes()
    old.resume()
    wait_for_result(lambda: old.run_query("SELECT * FROM d.t"), [[1, 1]])


def test_local_tables_that_are_created_during_a_promotion_stay(start_fleet):
    fleet = start_fleet(latency="s3")
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "moved")
    names = (f"local_{index}" for index in itertools.count())
    created_names = []

    def create_local_table():
        name = next(names)
        with contextlib.suppress(ClickHouseError):
            old.run_query(f"CREATE TABLE d.{name} (id UInt8) ORDER BY id SETTINGS disk = 'default'")
            created_names.append(name)

    arguments = ["promote", "--from", "old", "--server", new.member.url]
    with repeat_in_background(create_local_table):
        wait_until(lambda: created_names, "a local table exists")
        fleet.cluster.run_cli(*arguments, "--retry-timeout", "2s", check=False)
    fleet.cluster.run_cli(*arguments)

    old.restart_with_member()
    assert set(created_names) <= {name for [name] in old.run_query("SHOW TABLES FROM d")}


def test_table_cannot_be_replaced_before_its_promotion_has_exchanged_it(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "moved")
    old.run_query("INSERT INTO d.moved VALUES (1)")
    wait_for_result(lambda: list_ids(new, "moved"), [1])
    subquery = "SELECT sum(sleep(0.1)) FROM system.numbers"
    condition = "startsWith(query, 'SELECT id FROM d.moved WHERE')"
    with ThreadPoolExecutor() as executor:
        executor.submit(new.run_query, f"SELECT id FROM d.moved WHERE ({subquery}) = 0")
        try:
            wait_for_rows(new, f"SELECT count() FROM system.processes WHERE {condition}", [[1]])
            promotion = executor.submit(new.member.client.promote, "old")
            wait_for_rows(new, "SELECT count() FROM system.tables WHERE name LIKE '.swap%'", [[1]])
            with pytest.raises(ClickHouseError, match="Read-only file system"):
                new.run_query(f"CREATE OR REPLACE TABLE d.moved {MERGE_TREE}")
        finally:
            new.run_query(f"KILL QUERY WHERE {condition}")
    promotion.result()
    assert list_ids(new, "moved") == [1]
    new.run_query(f"CREATE OR REPLACE TABLE d.moved {MERGE_TREE}")
    assert list_ids(new, "moved") == []
