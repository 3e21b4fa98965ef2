"""ClickHouse loads one state of the mount, and does not outlive that."""

import itertools
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids, repeat_in_background
from harness import wait_until
from harness.clickhouse import ClickHouseError


def create_pipeline(writer):
    create_tables(writer, "target")
    run_statements(
        writer,
        "CREATE TABLE d.source (id UInt64) ENGINE = Null",
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
    )


@pytest.mark.parametrize("cause", ["resume_timeout", "refused_journal", "unmount"])
def test_idle_server_is_killed_when_its_mount_ends(fleet, cause):
    timeout = "5s" if cause == "resume_timeout" else "90s"
    [writer] = fleet.start_servers({"writer": []}, arguments=["--mount-resume-timeout", timeout])
    create_pipeline(writer)
    if cause != "resume_timeout":
        writer.member.restart(keep_mount=True)
    writer.run_query("INSERT INTO d.source VALUES (1)")
    writer.member.terminate()
    if cause == "refused_journal":
        fleet.cluster.start_member("writer").terminate()
    if cause != "resume_timeout":
        writer.member.restart(keep_mount=cause == "refused_journal")
    assert writer.wait_for_exit(30) == -signal.SIGKILL
    assert ("mount_journal_refused" in writer.member.read_log()) == (cause == "refused_journal")
    writer.restart_with_member()
    writer.run_query("INSERT INTO d.source VALUES (2)")
    assert list_ids(writer, "target") == [1, 2]


def pause_during_start(server, database):
    """Restarts ClickHouse, and pauses it while it reads the definitions of `database`."""
    uuid = server.fetch_value(f"SELECT uuid FROM system.databases WHERE name = '{database}'")

    def is_reading_database():
        return any(path.parent.name == uuid for path in server.list_open_paths())

    def try_start():
        server.kill()
        server.start()
        while not server.port.is_listening():
            server.require_running()
            if is_reading_database():
                server.pause()
                return True
        return False

    wait_until(try_start, f"ClickHouse is paused in database={database}", timeout=300)


@pytest.mark.parametrize("starting_role", ["old", "new"])
def test_no_insert_skips_its_view_after_a_handover_during_the_start(fleet, starting_role):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    # ClickHouse reads the databases in alphabetical order.
    server, source, view = (
        (old, "a.source", "z.view") if starting_role == "old" else (new, "z.source", "a.view")
    )
    create_tables(old, "target", *[f"table_{index}" for index in range(50)])
    run_statements(
        old,
        *["CREATE DATABASE a", "CREATE DATABASE z"],
        f"CREATE TABLE {source} (id UInt64) ENGINE = Null",
        f"CREATE MATERIALIZED VIEW {view} TO d.target AS SELECT id FROM {source}",
    )
    wait_for_rows(new, f"SELECT id FROM {view}", [])
    pause_during_start(server, "d")
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(new.member.client.promote, "old")
        wait_until(lambda: '"promoted"' in new.member.read_log(), "the tables have moved")
        row_ids, acknowledged_ids = itertools.count(), set()

        def insert_row():
            row_id = next(row_ids)
            with suppress(ClickHouseError):
                server.run_query(f"INSERT INTO {source} VALUES ({row_id})")
                acknowledged_ids.add(row_id)

        with repeat_in_background(insert_row, insert_row):
            server.resume()
            wait_for_rows(server, f"SELECT count() >= 0 FROM {view}", [[1]])
            wait_until(lambda: new.member.is_ready(f"write={source}"), "the source is writable")
        promotion.result()
    wait_until(lambda: new.member.is_ready("write=d.target"), "the target is writable")
    assert acknowledged_ids <= set(list_ids(new, "target"))
