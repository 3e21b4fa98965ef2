"""Damage to a written file on the state disk fails only that file."""

import errno
import random
from contextlib import suppress

from known_bugs import xfail_known_bug
from mount_support import expect_errno, publish_part
from s3_support import MIB


def write_lost_file(member, path):
    path.parent.mkdir(parents=True)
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
    is_published = False
    with suppress(OSError):
        publish_part(member.mount / "other", "q", {"data": b"1"})
        is_published = True
    member.restart()
    with xfail_known_bug("damaged_written_file_ends_mount"):
        assert is_published
