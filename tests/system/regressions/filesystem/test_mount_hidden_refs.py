"""A commit of the mount replaces no ref that the mount hides."""

import pytest

from mount_objects import put_object
from mount_support import sync_path, write_files


@pytest.mark.parametrize("interface", ["api", "gateway"])
def test_fsync_of_new_directory_keeps_hidden_ref_with_its_name(cluster, interface):
    member = cluster.start_member("writer", mount=True, gateway=True)
    directory = member.mount / "events/day"
    write_files(directory, {"notes": b"mount"})
    sync_path(member.mount)
    if interface == "api":
        member.client.insert_part("events", "day", {"object": b"acknowledged"})
    else:
        put_object(member, "day", b"acknowledged")
    assert list(directory.iterdir()) == [directory / "notes"]
    sync_path(directory)
    files = member.client.read_part("events", "day")
    assert files.get("object") == b"acknowledged"
