"""An open file of a dropped part stays readable."""

import os
from contextlib import suppress

from harness import BLOB_PREFIX, wait_until
from known_bugs import xfail_known_bug
from mount_objects import restart_without_cache


def test_open_file_of_a_dropped_part_is_readable_after_a_lapse(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--no-gc"])
    expected_content = os.urandom(1024 * 1024)
    member.client.insert_part("events", "p1", {"data": expected_content})
    blob_keys = set(cluster.store.list_objects(BLOB_PREFIX))
    restart_without_cache(member)
    is_readable = False
    with (member.mount / "events/p1/data").open("rb") as file:
        member.client.drop_part("events", "p1")
        cluster.start_member("collector")
        member.pause()
        try:
            wait_until(
                lambda: blob_keys.isdisjoint(cluster.store.list_objects(BLOB_PREFIX)),
                "the part is collected",
            )
        finally:
            member.resume()
        member.wait_until_live()
        with suppress(OSError):
            is_readable = file.read() == expected_content
    with xfail_known_bug("lapse_ends_pin_of_dropped_part", is_race=True):
        assert is_readable
