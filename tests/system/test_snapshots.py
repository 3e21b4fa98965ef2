"""Snapshots are read as a fixed version, and restored one table at a time."""

import json

import pytest

from blobpool import ConflictError, InvalidArgumentError, NotFoundError, RestoredTable
from blobpool.filesystem import BlobpoolFileSystem
from harness import wait_until
from raw_api import write_directory

OLD_FILES = {"a": b"old", "nested/é b": b"0123456789"}
NEW_FILES = {"a": b"newer"}
CURRENT_TABLES = {"events": ["p1", "p2"], "later": ["p1"], "other": ["p1", "p2"]}


@pytest.fixture
def client(member):
    """Its member has the snapshot "day 1", after which every table has changed."""
    for table in ["dropped", "events", "other"]:
        member.client.insert_part(table, "p1", OLD_FILES)
    member.client.create_snapshot("day 1")
    member.client.drop_part("dropped", "p1")
    member.client.insert_part("events", "p1", NEW_FILES, replace=["p1"])
    for table, part in [("events", "p2"), ("other", "p2"), ("later", "p1")]:
        member.client.insert_part(table, part, NEW_FILES)
    return member.client


def list_all_parts(client, snapshot=None):
    return {
        table.name: [part.name for part in client.list_parts(table.name, snapshot=snapshot)]
        for table in client.list_tables(snapshot=snapshot)
    }


def test_client_reads_a_snapshot_after_a_cold_restart(member, client):
    client.create_snapshot("day 10", table="later")
    member.restart(empty_disk=True)

    assert [(entry.name, entry.table_count) for entry in client.list_snapshots()] == [
        ("day 1", 3),
        ("day 10", 1),
    ]
    assert list_all_parts(client, "day 1") == {"dropped": ["p1"], "events": ["p1"], "other": ["p1"]}
    assert client.read_part("events", "p1", snapshot="day 1") == OLD_FILES
    assert client.read_file("dropped", "p1", "nested/é b", offset=7, snapshot="day 1") == b"789"
    assert client.read_part("events", "p1") == NEW_FILES
    with pytest.raises(NotFoundError, match="table=events has no part=p2"):
        client.get_part("events", "p2", snapshot="day 1")


def test_read_of_a_deleted_snapshot_is_not_found(client):
    client.delete_snapshot("day 1")
    for read, arguments in [
        (client.list_tables, []),
        (client.list_parts, ["events"]),
        (client.get_part, ["events", "p1"]),
        (client.read_file, ["events", "p1", "a"]),
    ]:
        with pytest.raises(NotFoundError, match="there is no snapshot=day 1"):
            read(*arguments, snapshot="day 1")


def test_commands_read_a_snapshot(cluster, client, tmp_path):
    def run_command(*arguments):
        return cluster.run_cli(*arguments, "--snapshot", "day 1", "--server", client.url).stdout

    assert "dropped" in run_command("ls")
    assert len(json.loads(run_command("ls", "events", "--json"))["parts"]) == 1
    assert run_command("cat", "events", "p1", "a") == "old"
    run_command("export", "dropped", "p1", tmp_path / "output")
    assert {path: (tmp_path / "output" / path).read_bytes() for path in OLD_FILES} == OLD_FILES


def test_fsspec_reads_a_snapshot(client):
    file_system = BlobpoolFileSystem(client.url, snapshot="day 1")
    assert file_system.glob("*/*/a") == ["dropped/p1/a", "events/p1/a", "other/p1/a"]
    assert file_system.cat_file("events/p1/a") == b"old"
    assert BlobpoolFileSystem(client.url).cat_file("events/p1/a") == b"newer"


def test_restore_of_one_table_equals_its_dry_run_and_keeps_the_others(cluster, client):
    reader = cluster.start_member("reader", follow=["writer"])
    plan = client.restore_snapshot("day 1", table="events", dry_run=True)
    assert plan.tables == [RestoredTable("events", "events", 1, 13, 2, 10)]
    assert list_all_parts(client) == CURRENT_TABLES

    result = client.restore_snapshot("day 1", table="events")

    assert result.tables == plan.tables
    assert reader.client.read_part("events", "p1", min_position=result.position) == OLD_FILES
    assert list_all_parts(reader.client) == {**CURRENT_TABLES, "events": ["p1"]}


def test_restore_under_another_name_is_idempotent(cluster, client):
    command = ["snapshot", "restore", "day 1", "--table", "events", "--to-table", "copy"]
    assert "copy" in cluster.run_cli(*command, "--server", client.url).stdout
    assert "no table changes" in cluster.run_cli(*command, "--server", client.url).stdout
    assert list_all_parts(client) == {**CURRENT_TABLES, "copy": ["p1"]}
    assert client.read_part("copy", "p1") == OLD_FILES


def test_invalid_restore_and_its_dry_run_fail_without_effect(cluster, client):
    for options, error_type, message in [
        ({"table": "event"}, NotFoundError, "has no table=event"),
        ({"table": ""}, InvalidArgumentError, "is empty"),
        ({"to_table": "copy"}, InvalidArgumentError, "requires a table"),
        ({"table": "events", "to_table": "other"}, ConflictError, "to_table=other exists"),
    ]:
        for dry_run in [True, False]:
            with pytest.raises(error_type, match=message):
                client.restore_snapshot("day 1", dry_run=dry_run, **options)
    command = ["snapshot", "restore", "day 1", "--table", "", "--server", client.url]
    assert cluster.run_cli(*command, check=False).returncode == 2
    assert list_all_parts(client) == CURRENT_TABLES


@pytest.mark.parametrize(
    ("command", "expected_plan"),
    [
        (["drop", "events", "p2"], "would drop events/p2"),
        (["insert", "events", "p3", "DIRECTORY", "--replace", "p2"], "would drop events/p2"),
        (["snapshot", "restore", "day 1"], "2 parts, 10 B"),
        (["snapshot", "delete", "day 1"], "would delete snapshot day 1: 3 tables"),
    ],
)
def test_destructive_command_has_a_dry_run_and_asks_on_a_terminal(
    cluster, client, tmp_path, command, expected_plan
):
    directory = write_directory(tmp_path / "part", NEW_FILES)
    command = [directory if word == "DIRECTORY" else word for word in command]
    command += ["--server", client.url]

    def read_state():
        return list_all_parts(client), client.list_snapshots()

    initial_state = read_state()
    assert expected_plan in cluster.run_cli_on_terminal("y", *command, "--dry-run").stdout
    refusal = cluster.run_cli_on_terminal("n", *command)
    assert refusal.returncode == 1
    assert expected_plan in refusal.stderr
    assert read_state() == initial_state

    assert cluster.run_cli_on_terminal("y", *command).returncode == 0
    assert read_state() != initial_state


def test_erasure_has_a_dry_run_and_asks_on_a_terminal(cluster, client):
    client.drop_part("other", "p1")
    with pytest.raises(ConflictError, match="snapshot writer@day 1"):
        client.collect_garbage(erase=True, dry_run=True)
    client.delete_snapshot("day 1")
    command = ["gc", "--erase", "--server", client.url]
    assert "would erase" in cluster.run_cli(*command, "--dry-run").stdout
    refusal = cluster.run_cli_on_terminal("n", *command)
    assert refusal.returncode == 1
    assert "would erase" in refusal.stderr


def test_drop_reports_an_absent_table_or_part(cluster, client):
    def drop_parts(*arguments):
        result = cluster.run_cli_on_terminal("n", "drop", *arguments, "--server", client.url)
        assert result.returncode == 0
        return result.stdout.splitlines()

    assert drop_parts("evnets", "p1") == ["nothing to drop: there is no table evnets"]
    assert drop_parts("events", "q") == ["nothing to drop: table events has no part q"]
    assert drop_parts("events", "p", "p2", "--yes") == [
        "dropped events/p2",
        "nothing to drop: table events has no part p",
    ]
    assert list_all_parts(client) == {**CURRENT_TABLES, "events": ["p1"]}


def test_restore_skips_the_tables_of_another_writer(cluster):
    first = cluster.start_member("first", follow=["second"])
    second = cluster.start_member("second", follow=["first"])

    def wait_for_parts(**expected):
        for client in (first.client, second.client):
            wait_until(lambda client=client: list_all_parts(client) == expected, "replication")

    for part, shared_writer in [("p1", first), ("p2", second)]:
        first.client.insert_part("own", part, OLD_FILES)
        second.client.insert_part("other", part, OLD_FILES)
        shared_writer.client.insert_part("shared", part, OLD_FILES)
        if part == "p1":
            wait_for_parts(own=["p1"], other=["p1"], shared=["p1"])
            first.client.create_snapshot("s")
    wait_for_parts(own=["p1", "p2"], other=["p1", "p2"], shared=["p1", "p2"])

    for options in [{"table": "other"}, {"table": "shared"}, {"table": "own", "to_table": "other"}]:
        with pytest.raises(ConflictError, match="is written by member=second"):
            first.client.restore_snapshot("s", **options)
    assert first.client.restore_snapshot("s", dry_run=True).skipped_tables == ["other", "shared"]
    command = ["snapshot", "restore", "s", "--server", first.url]
    assert "skipped other, which another member writes" in cluster.run_cli(*command).stdout
    wait_for_parts(own=["p1"], other=["p1", "p2"], shared=["p1", "p2"])

    second.terminate()
    assert first.client.restore_snapshot("s").tables == []
    cluster.run_cli("member", "drop", "second", "--to", "first", "--server", first.url)
    assert [table.name for table in first.client.restore_snapshot("s").tables] == [
        "other",
        "shared",
    ]
