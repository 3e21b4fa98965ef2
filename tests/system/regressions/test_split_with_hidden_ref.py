"""The split of a part on the mount keeps the refs that the part has hidden."""

import errno
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from blobpool import ConflictError
from known_bugs import xfail_known_bug
from mount_support import expect_errno, read_files, sync_path, write_files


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
    assert files == {"data": b"part"}


@pytest.mark.parametrize("hidden_name", ["day/rows", "day/target"])
def test_rename_that_would_split_a_part_keeps_a_hidden_part(cluster, hidden_name):
    member = cluster.start_member("writer", mount=True, gateway=True)
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    member.client.insert_part("events", hidden_name, {"data": b"part"})
    member.make_gateway_client().put_object(Bucket="events", Key="source", Metadata={"a": "b"})
    with expect_errno(errno.EEXIST):
        (member.mount / "events/source").rename(directory / "target")
    assert member.client.read_part("events", hidden_name) == {"data": b"part"}


def test_split_keeps_the_part_of_an_overlapping_insert(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--no-gc"])
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    with (
        ThreadPoolExecutor() as executor,
        cluster.emulator.inject_fault("stall", delay_seconds=1, operations=["put"]),
    ):
        insert = executor.submit(member.client.insert_part, "events", "day/rows", {"data": b"part"})
        with suppress(TimeoutError):
            insert.result(timeout=0.5)
        with suppress(BlockingIOError):
            (directory / "tmp_p1").mkdir()
        expected = {"object": b"file"}
        with suppress(ConflictError):
            insert.result()
            expected = {"data": b"part"}
    sync_path(member.mount)
    assert member.client.read_part("events", "day/rows") == expected


def test_split_shows_the_hidden_refs_at_once(cluster):
    member = cluster.start_member("writer", mount=True)
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    member.client.insert_part("events", "day/other", {"data": b"part"})
    (directory / "tmp_p1").mkdir()
    with expect_errno(errno.EISDIR):
        (directory / "other").write_bytes(b"file")


def test_unavoidable_split_keeps_the_file_and_the_hidden_part(cluster):
    member = cluster.start_member("writer", mount=True)
    directory = member.mount / "events/day"
    member.client.insert_part("events", "day", {".blobpool-metadata": b"old", "rows": b"file"})
    member.client.insert_part("events", "day/rows", {"data": b"part"})
    # The mount cannot commit a part that has an ordinary file of this name.
    (directory / ".blobpool-metadata").write_bytes(b"new")
    sync_path(member.mount)
    member.restart()
    files = read_files(directory)
    assert files.pop("rows/data") == b"part"
    assert sorted(files.values()) == [b"file", b"new"]


def test_part_that_hides_a_ref_omits_a_staging_directory(cluster):
    member = cluster.start_member("writer", mount=True)
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    member.client.insert_part("events", "day/rows", {"data": b"part"})
    write_files(directory / "tmp_p1", {"file": b"unfinished"})
    sync_path(member.mount)
    paths = [
        path
        for part in member.client.list_parts("events")
        for path in member.client.read_part("events", part.name)
    ]
    with xfail_known_bug("unsplit_part_publishes_staging_directory"):
        assert "tmp_p1/file" not in paths
