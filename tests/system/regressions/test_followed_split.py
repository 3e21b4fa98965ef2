"""The split of a followed part does not invalidate its unchanged directories."""

import os
from contextlib import suppress

from harness import wait_until
from known_bugs import xfail_known_bug
from mount_support import sync_path, write_files


def test_directory_descriptor_stays_valid_after_a_followed_split(cluster):
    writer = cluster.start_member("writer", mount=True)
    reader = cluster.start_member("reader", mount=True, follow=["writer"])
    directory = writer.mount / "events/day"
    write_files(directory / "p1", {"rows": b"rows"})
    sync_path(directory)

    def replicate_marker(name):
        (writer.mount / "events" / name).touch()
        wait_until(lambda: os.access(reader.mount / "events" / name, os.F_OK), f"{name} exists")

    replicate_marker("before_split")
    descriptor = os.open(reader.mount / "events/day/p1", os.O_RDONLY | os.O_DIRECTORY)
    is_opened = False
    try:
        (directory / "tmp_p2").mkdir()
        replicate_marker("after_split")
        with suppress(OSError):
            os.close(os.open("rows", os.O_RDONLY, dir_fd=descriptor))
            is_opened = True
    finally:
        os.close(descriptor)
    with xfail_known_bug("followed_split_invalidates_directories", is_race=True):
        assert is_opened
