"""A staging directory is invisible to other members, whatever its parent directory is."""

from mount_support import read_files, sync_path, write_files


def test_staging_directory_in_synchronized_directory_is_invisible_after_restart(cluster):
    writer = cluster.start_member("writer", mount=True)
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    partition = writer.mount / "events/month=1"
    write_files(partition, {"schema": b"columns"})
    sync_path(partition)
    writer.restart()
    write_files(partition, {"tmp_p1/column_1": b"rows"})
    sync_path(writer.mount)
    position = writer.client.drop_part("events", "absent")
    follower.client.list_parts("events", min_position=position)
    files = read_files(follower.mount / "events")
    assert files == {"month=1/schema": b"columns"}
