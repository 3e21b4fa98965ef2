"""Damage to a written file on the state disk fails only that file."""

import errno
import random

import pytest

from mount_support import expect_errno, publish_part, read_files, sync_path
from s3_support import MIB


def write_lost_file(member, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb", buffering=0) as file:
        file.write(random.Random(1).randbytes(MIB))
        [written_path] = member.state_directory.glob("written-*")
        written_path.unlink()


def test_lost_file_of_a_staging_directory_fails_only_its_rename(cluster):
    member = cluster.start_member("writer", mount=True)
    table = member.mount / "events"
    write_lost_file(member, table / "tmp_p" / "data")
    for _ in range(2):
        with expect_errno(errno.EIO):
            (table / "tmp_p").rename(table / "p")
    publish_part(table, "q", {"data": b"1"})
    assert member.terminate() == 0
    member.restart()
    assert [path.name for path in table.iterdir()] == ["q"]


def test_mount_accepts_other_writes_after_a_closed_file_is_lost(cluster):
    member = cluster.start_member("writer", mount=True)
    write_lost_file(member, member.mount / "events" / "data")
    publish_part(member.mount / "other", "q", {"data": b"1"})
    member.restart()
    assert read_files(member.mount / "other") == {"q/data": b"1"}


@pytest.mark.parametrize("path", ["events/file", "events/part/data", "file"])
def test_lost_rewrite_keeps_the_old_content_and_fails_changes_until_an_fsync(cluster, path):
    member = cluster.start_member("writer", mount=True)
    publish_part(member.mount / "events", "part", {"data": b"old"})
    file = member.mount / path
    file.write_bytes(b"old")
    sync_path(file)
    write_lost_file(member, file)
    publish_part(member.mount / "other", "q", {"data": b"1"})
    with expect_errno(errno.EIO):
        file.with_name("_SUCCESS").touch()
    with expect_errno(errno.EIO):
        sync_path(member.mount)
    assert file.read_bytes() == b"old"
    file.write_bytes(b"new")
    sync_path(member.mount)
    member.restart()
    assert file.read_bytes() == b"new"
