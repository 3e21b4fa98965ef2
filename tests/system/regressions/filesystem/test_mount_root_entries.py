"""The refs of private tables never override a table, or a member's own data."""

import errno

import pytest

from harness import wait_until
from mount_objects import (
    list_part_names,
)
from mount_support import (
    expect_errno,
    publish_part,
    read_files,
    sync_path,
    wait_for_files,
    write_files,
)


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


def test_followed_root_file_does_not_hide_own_data(cluster):
    source = cluster.start_member("a", mount=True)
    member = cluster.start_member("b", follow=["a"], mount=True)
    own_files = {"notes": b"b", "events/rows": b"b"}
    write_files(member.mount, own_files)
    sync_path(member.mount)
    write_files(source.mount, dict.fromkeys(["notes", "events", "last"], b"a"))
    wait_until((member.mount / "last").exists, "b has the files of a")
    member.terminate()
    member.restart()
    assert {path: (member.mount / path).read_bytes() for path in own_files} == own_files


def test_directory_of_a_table_is_writable_exactly_on_its_writer(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    (member.mount / "events").mkdir()
    sync_path(member.mount)
    member.client.insert_part("events", "p1", {"a": b"1"})
    table = follower.mount / "events"
    wait_for_files(table, {"p1/a": b"1"})
    with expect_errno(errno.EROFS):
        table.chmod(0o750)
    follower.client.promote("writer")
    table.chmod(0o750)
    table.rename(follower.mount / "archive")
    assert list_part_names(follower, "archive") == ["p1"]


def test_part_that_is_moved_to_the_root_becomes_a_table(member):
    source = member.mount / "imports/events"
    write_files(source, {"schema.json": b"{}"})
    sync_path(source)
    publish_part(source.rename(member.mount / "events"), "p1", {"a": b"1"})
    assert list_part_names(member) == ["p1", "schema.json"]


def test_staging_directory_in_a_synchronized_directory_is_not_committed(member):
    directory = member.mount / "events/2024"
    write_files(directory, {"first": b""})
    sync_path(directory)
    write_files(directory, {"tmp_p1/a": b"1"})
    sync_path(member.mount)
    member.restart()
    assert read_files(directory) == {"first": b""}


def test_ref_with_a_reserved_name_does_not_replace_that_directory(cluster, member):
    member.client.insert_part("events", "p1", {"a": b"1"})
    member.client.insert_part(".mount.writer", ".clickhouse", {"a": b"1"})
    member.client.drop_part(".mount.writer", ".clickhouse")
    cluster.start_member("new").client.promote("writer", table="events")
    assert (member.mount / ".clickhouse").is_dir()
