"""A follower keeps nothing of a part that its lost writer had only spilled."""

import os

from harness import wait_until
from s3_support import MIB
from small_disk import DISK_SIZE, mount_small_disk


def list_spill_refs(member):
    tables = [table.name for table in member.client.list_tables()]
    parts = [part for table in tables for part in member.client.list_parts(table)]
    return [part.name for part in parts if "spill" in part.name]


def test_follower_has_no_spill_ref(cluster):
    writer = cluster.create_member("writer", mount=True)
    with mount_small_disk(writer.state_directory):
        writer.restart()
        follower = cluster.start_member("follower", follow=["writer"])
        (writer.mount / "t/tmp_p").mkdir(parents=True)
        with (writer.mount / "t/tmp_p/data").open("wb", buffering=0) as file:
            file.writelines(os.urandom(MIB) for _ in range(DISK_SIZE // MIB))
            wait_until(lambda: list_spill_refs(writer), "the file is spilled")
            position = writer.client.insert_part("events", "p1", {"a": b"1"}).position
            assert follower.client.read_part("events", "p1", min_position=position) == {"a": b"1"}
            assert list_spill_refs(follower) == []
