"""A file that a mutation has replaced does not keep its predecessor's type or time."""

import os

from mount_support import sync_path


def test_mutated_file_has_its_own_type_and_time(cluster):
    member = cluster.start_member("writer", mount=True)
    member.client.insert_part("events", "p1", {"data": b"1"})
    directory = member.mount / "events/p1"
    (directory / "data").write_bytes(b"2")
    (directory / "latest").symlink_to("data")
    (directory / "kept").symlink_to("data")
    sync_path(directory)
    previous_time = (directory / "data").stat().st_mtime_ns
    files = {"data": b"3", "latest": b"content"}
    for _ in range(2):
        member.client.insert_part(
            "events", "p1", files, base="p1", replace=["p1"], idempotency_key="mutation"
        )
    member.restart()
    assert (directory / "data").read_bytes() == b"3"
    has_previous_time = (directory / "data").stat().st_mtime_ns == previous_time
    assert os.readlink(directory / "kept") == "data"
    assert (has_previous_time, os.path.islink(directory / "latest")) == (False, False)
