"""An open file of a dropped part stays readable."""

import os
from contextlib import suppress

from harness import BLOB_PREFIX, wait_until
from known_bugs import xfail_known_race
from mount_objects import restart_without_cache


def is_dropped_file_readable_after_lapse(cluster):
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
    return is_readable


def test_open_file_of_a_dropped_part_is_readable_after_a_lapse(start_cluster):
    xfail_known_race(
        "lapse_ends_pin_of_dropped_part",
        lambda: is_dropped_file_readable_after_lapse(start_cluster()),
        max_attempt_count=6,
    )


def test_open_file_is_readable_after_its_follower_applies_a_drop_from_its_lapse(cluster):
    """The follower's ref retains the blobs until it resumes, and its pin must from then on."""
    writer = cluster.start_member("writer")
    expected_content = os.urandom(1024 * 1024)
    writer.client.insert_part("events", "p1", {"data": expected_content})
    reader = cluster.start_member("reader", mount=True, follow=["writer"], arguments=["--no-gc"])

    def wait_for_collection():
        """Waits until the collector has deleted the blobs of a part that is dropped now."""
        old_keys = set(cluster.store.list_objects(BLOB_PREFIX))
        other.client.insert_part("marker", "p1", {"data": os.urandom(1024 * 1024)})
        new_keys = set(cluster.store.list_objects(BLOB_PREFIX)) - old_keys
        other.client.drop_part("marker", "p1")
        wait_until(
            lambda: new_keys.isdisjoint(cluster.store.list_objects(BLOB_PREFIX)),
            "the marker is collected",
            timeout=90,
        )

    other = cluster.start_member("other")
    path = reader.mount / "events/p1/data"
    wait_until(path.exists, "the part is followed")
    # The reader commits its ref before it advances its generation.
    wait_for_collection()
    with path.open("rb") as file:
        reader.pause()
        try:
            writer.client.drop_part("events", "p1")
            wait_for_collection()
        finally:
            reader.resume()
        wait_until(lambda: reader.poll_status().epoch > 1, "the reader has a new lease")
        wait_until(lambda: not path.exists(), "the drop is followed")
        wait_for_collection()
        content = None
        with suppress(OSError):
            content = file.read()
    assert content == expected_content
