"""Damage to a written file on the state disk fails only that file."""

import errno
import random
from contextlib import suppress

from known_bugs import xfail_known_bug
from mount_support import expect_errno, publish_part
from s3_support import MIB


def test_mount_accepts_other_writes_after_a_written_file_is_lost(cluster):
    member = cluster.start_member("writer", mount=True)
    table = member.mount / "events"
    (table / "tmp_p").mkdir(parents=True)
    with (table / "tmp_p" / "data").open("wb", buffering=0) as file:
        file.write(random.Random(1).randbytes(MIB))
        [path] = member.state_directory.glob("written-*")
        path.unlink()
    with expect_errno(errno.EIO):
        (table / "tmp_p").rename(table / "p")
    is_published = False
    with suppress(OSError):
        publish_part(member.mount / "other", "q", {"data": b"1"})
        is_published = True
    member.restart()
    with xfail_known_bug("damaged_written_file_ends_mount"):
        assert is_published
