"""The split of a part on the mount keeps the refs that the part has hidden."""

from contextlib import suppress

from known_bugs import xfail_known_bug
from mount_support import sync_path, write_files


def test_staging_directory_keeps_a_hidden_part_after_restart(cluster):
    member = cluster.start_member("writer", mount=True)
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    member.client.insert_part("events", "day/rows", {"data": b"part"})
    member.restart()
    with suppress(FileExistsError):
        (directory / "tmp_p1").mkdir()
    sync_path(member.mount)
    files = member.client.read_part("events", "day/rows")
    assert files == {"data": b"part"}


def test_growth_of_an_implicit_part_keeps_a_hidden_part(cluster):
    member = cluster.start_member("writer", mount=True)
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    member.client.insert_part("events", "day/rows", {"data": b"part"})
    write_files(directory, {f"file_{index}": b"file" for index in range(1000)})
    sync_path(member.mount)
    files = member.client.read_part("events", "day/rows")
    with xfail_known_bug("split_overwrites_hidden_ref"):
        assert files == {"data": b"part"}
