"""While a source is unreadable, the mount gives the right answer or a transient error."""

import errno
import os
from contextlib import suppress

from harness import POOL_PREFIX, wait_until
from raw_api import send_request
from replication_support import FILES, insert_durable_replica, list_part_names


def restart_with_unreadable_source(cluster, follower, source_position):
    head_key = f"{POOL_PREFIX}/heads/{source_position.split('-')[0]}"
    cluster.emulator.add_fault("throttle", key_prefix=head_key, access_key=follower.access_key)
    follower.restart()


def test_root_listing_keeps_table_that_was_shown_before_crash(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    insert_durable_replica(member, follower, "p1")
    cluster.emulator.add_fault("throttle", access_key=follower.access_key, operations=["put"])
    position = member.client.insert_part("logs", "p1", FILES).position
    assert list_part_names(follower, "logs", min_position=position) == ["p1"]
    assert "logs" in os.listdir(follower.mount)
    follower.kill()
    cluster.emulator.clear_faults()
    restart_with_unreadable_source(cluster, follower, position)
    assert send_request(follower, "GET", "/v1/tables").status == 503
    names = None
    with suppress(BlockingIOError):
        names = os.listdir(follower.mount)
    assert names is None or "logs" in names


def write_file_or_get_errno(path):
    try:
        path.write_bytes(b"x")
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def test_table_is_writable_after_outage_of_unrelated_source(cluster, member):
    position = cluster.start_member("other").client.insert_part("logs", "p1", FILES).position
    follower = cluster.start_member("follower", follow=["writer", "other"], mount=True)
    insert_durable_replica(member, follower, "p1")
    follower.client.request_json("DELETE", "/v1/follows", {"follows": ["writer"]})
    wait_until(lambda: follower.client.get_table_access("events").is_writable, "it is writable")
    follower.terminate()
    restart_with_unreadable_source(cluster, follower, position)
    path = follower.mount / "events/file"
    outage_error = write_file_or_get_errno(path)
    cluster.emulator.clear_faults()
    wait_until(lambda: follower.client.get_table_access("events").is_writable, "it is writable")
    (later_error,) = wait_until(
        lambda: {write_file_or_get_errno(path)} - {"EAGAIN"}, "the mount's retry has ended"
    )
    assert (outage_error, later_error) in ((None, None), ("EAGAIN", None))
