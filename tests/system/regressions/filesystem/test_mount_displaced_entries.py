"""The mount stays consistent with the pool when a ref gets the path of another entry."""

import errno
import os
import stat

import pytest

from harness import wait_until
from mount_objects import put_object
from mount_support import read_files, sync_path, write_files
from replication_support import commit_operations


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


def get_fsync_errno(file):
    try:
        os.fsync(file.fileno())
    except OSError as error:
        return error.errno
    return 0


def test_fsync_of_new_file_fails_after_new_writer_has_created_its_path(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"], gateway=True)
    put_object(member, "first", b"1")
    path = member.mount / "events/log"
    with path.open("ab", buffering=0) as file:
        file.write(b"record of the former writer")
        member.pause()
        follower.client.promote("writer")
        put_object(follower, "log", b"record of the new writer")
        position = follower.client.insert_part("events", "p1", {"data": b"1"}).position
        member.resume()
        member.client.list_parts("events", min_position=position)
        wait_until((path.parent / "p1").exists, "the former writer follows the table")
        error_number = get_fsync_errno(file)
    assert path.read_bytes() == b"record of the new writer"
    assert error_number in (errno.EROFS, errno.ESTALE)


def test_fsync_of_new_file_fails_after_put_has_replaced_it(member):
    put_object(member, "first", b"1")
    path = member.mount / "events/log"
    with path.open("ab", buffering=0) as file:
        file.write(b"mount")
        put_object(member, "log", b"gateway")
        assert path.read_bytes() == b"gateway"
        error_number = get_fsync_errno(file)
    assert error_number == errno.ESTALE


def test_table_appears_after_removal_of_root_file_with_its_name(member):
    path = member.mount / "events"
    path.write_bytes(b"root file")
    sync_path(path)
    put_object(member, "data", b"rows")
    assert path.read_bytes() == b"root file"
    path.unlink()
    sync_path(member.mount)
    assert path in list(member.mount.iterdir())


def test_object_appears_after_rename_of_staging_directory_with_its_path(member):
    table = member.mount / "events"
    write_files(table, {"tmp_p1/data": b"mount"})
    put_object(member, "tmp_p1/index", b"gateway")
    assert list(table.iterdir()) == [table / "tmp_p1"]
    (table / "tmp_p1").rename(table / "p1")
    assert read_files(table) == {"p1/data": b"mount", "tmp_p1/index": b"gateway"}


def test_directory_has_default_mode_after_drop_of_its_marker(member):
    directory = member.mount / "events/day"
    put_object(member, "day/data", b"rows")
    default_mode = stat.S_IMODE(directory.stat().st_mode)
    directory.chmod(0o700)
    sync_path(member.mount)
    # `rm -r day && mkdir day && touch day/data` drops the marker too, if all are within 100 ms.
    commit_operations(member, [{"op": "drop", "table": "events", "part": "day/"}])
    assert [part.name for part in member.client.list_parts("events")] == ["day/data"]
    assert list(directory.iterdir()) == [directory / "data"]
    # The reply to this call replaces the kernel's cached attributes.
    os.utime(directory)
    assert stat.S_IMODE(directory.stat().st_mode) == default_mode
