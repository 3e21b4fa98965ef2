"""The mount resolves a name conflict when the member's API does."""

import errno

from harness import wait_until
from raw_api import PART_PATH, send_request
from replication_support import drop_member


def read_content_or_errno(path):
    try:
        return path.read_bytes()
    except OSError as error:
        return errno.errorcode[error.errno]


def test_mount_reads_part_after_member_drop_resolves_conflict(cluster):
    writers = [cluster.start_member(name) for name in ("db1", "db2")]
    reader = cluster.start_member("reader", follow=["db1", "db2"], mount=True)
    for writer in writers:
        position = writer.client.insert_part("events", "p1", {"a": writer.name.encode()}).position
        reader.client.list_parts("events", min_position=position)
    path = reader.mount / "events/p1/a"
    assert read_content_or_errno(path) == "EIO"
    drop_member(cluster, writers[1], "--discard-tables")
    wait_until(lambda: send_request(reader, "GET", PART_PATH).status == 200, "the conflict ends")
    position = writers[0].client.insert_part("events", "p2", {"a": b"x"}).position
    assert reader.client.read_part("events", "p1", min_position=position) == {"a": b"db1"}
    assert read_content_or_errno(path) == b"db1"
