"""A successful fsync on the mount means that every earlier change is durable."""

import os
from contextlib import suppress

import pytest

from blobpool import BlobpoolError
from mount_objects import list_part_names, put_object
from mount_support import sync_path


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def test_fsync_of_an_unlinked_file_commits_earlier_changes(member):
    table = member.mount / "events"
    put_object(member, "journal", b"pending")
    with (table / "journal").open("r+b") as journal:
        (table / "rows").write_bytes(b"rows")
        (table / "journal").unlink()
        os.fsync(journal.fileno())
        names = list_part_names(member)
    assert names == ["rows"]


def test_write_beside_a_mutation_of_another_file_is_stored_or_fails(member):
    member.client.insert_part("events", "part", {"file": b"old"})
    path = member.mount / "events/part/file"
    expected_contents = {b"old", b"new"}
    with suppress(OSError, BlobpoolError):
        with path.open("wb", buffering=0) as file:
            member.client.insert_part(
                "events", "part", {"other": b"rows"}, base="part", replace=["part"]
            )
            file.write(b"new")
        sync_path(path)
        sync_path(path.parent)
        expected_contents = {b"new"}
    content = member.client.read_part("events", "part")["file"]
    assert content in expected_contents


def test_write_beside_a_mutation_of_another_file_is_stored(member):
    member.client.insert_part("events", "part", {"file": b"old"})
    with (member.mount / "events/part/file").open("wb", buffering=0) as file:
        member.client.insert_part(
            "events", "part", {"other": b"rows"}, base="part", replace=["part"]
        )
        file.write(b"new")
    sync_path(member.mount)
    content = member.client.read_part("events", "part")["file"]
    assert content == b"new"
