"""A mount evicts idle tables, and programs do not notice."""

import subprocess
import time

import pytest

from clickhouse_checks import wait_for_rows
from harness import wait_until
from harness.clickhouse import ClickHouseError
from mount_support import get_metric, read_files, sync_path, write_files

# The mount of a member with the least memory limit has room for two such tables.
FILES = {f"directory/{index}": str(index).encode() for index in range(900)}


def test_working_directory_shows_the_changes_of_its_evicted_table(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "64MiB"])
    first_table = member.mount / "a"
    write_files(first_table, FILES)
    sync_path(first_table)
    member.restart()
    with subprocess.Popen(
        ["sh", "-c", "read line; cat 7 new/f"],
        cwd=first_table / "directory",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as shell:
        for table in "bc":
            write_files(member.mount / table, FILES)
        wait_until(lambda: get_metric(member, "mount_nodes") < 3 * len(FILES), "a is evicted")
        member.client.insert_part("a", "directory/new", {"f": b" new"})
        assert shell.communicate(b"\n")[0] == b"7 new"
    assert read_files(member.mount / "b") == FILES


def test_clickhouse_starts_beside_evicted_tables_and_does_not_replace_their_parts(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(
        1, 1, arguments=["--memory-limit", "64MiB"]
    )
    writer.run_query("CREATE DATABASE d")
    writer.run_query("CREATE TABLE d.t ORDER BY id AS SELECT 7 AS id")
    for table in "abc":
        write_files(writer.mount_directory / table, FILES)
    sync_path(writer.mount_directory)
    writer.member.client.insert_part("d.foreign", "all_1_1_0", {"f": b"1"})
    for server in (writer, reader):
        server.restart_with_member()
        wait_for_rows(server, "SELECT id FROM d.t", [[7]])
    assert get_metric(writer.member, "mount_nodes") < len(FILES)
    writer.run_query("CREATE TABLE d.foreign (id UInt8) ORDER BY id")
    with pytest.raises(ClickHouseError, match="not permitted"):
        writer.run_query("INSERT INTO d.foreign VALUES (1)")
    assert writer.member.client.read_part("d.foreign", "all_1_1_0") == {"f": b"1"}


def test_mount_resumes_after_the_promotion_of_evicted_tables(cluster):
    old = cluster.start_member("old", mount=True)
    new = cluster.start_member(
        "new", mount=True, follow=["old"], arguments=["--memory-limit", "64MiB"]
    )
    for table in "abc":
        write_files(old.mount / table, FILES)
    sync_path(old.mount)
    wait_until((new.mount / "c" / list(FILES)[-1]).exists, "the follower has the last file")
    wait_until(lambda: get_metric(new, "mount_nodes") < 3 * len(FILES), "a is evicted")
    # The member releases the handles of an evicted table in the background.
    time.sleep(2)
    new.client.promote("old")
    # The mount saves the new ownership at its next checkpoint.
    time.sleep(3)
    new.restart(keep_mount=True)
    assert "mount_journal_refused" not in new.read_log()
    assert read_files(new.mount / "a") == FILES
