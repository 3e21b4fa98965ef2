"""What a directory's fsync and a stop of the member commit of a file that is still open."""

import os
import random
from contextlib import suppress

import pytest

from mount_objects import get_object, list_part_names, put_object
from mount_support import read_files, sync_path
from s3_support import MIB


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


@pytest.mark.parametrize("size", [0, 10, 18 * MIB])
@pytest.mark.parametrize("is_killed", [False, True])
def test_fsync_of_a_directory_commits_the_entry_of_an_open_new_file(member, size, is_killed):
    put_object(member, "rows", b"rows")
    table = member.mount / "events"
    content = random.Random(1).randbytes(size)
    with (table / "log").open("wb", buffering=0) as file:
        file.write(content[: size // 2])
        sync_path(table)
        assert list_part_names(member) == ["log", "rows"]
        if is_killed:
            member.kill()
            member.restart(keep_mount=True)
        assert get_object(member, "log") == content[: size // 2]
        file.write(content[size // 2 :])
    sync_path(table)
    assert get_object(member, "log") == content


def test_rename_of_a_synchronized_directory_publishes_its_open_new_file(member):
    put_object(member, "day/rows", b"rows")
    directory = member.mount / "events/day"
    with (directory / "log").open("wb", buffering=0) as file:
        file.write(b"first")
        sync_path(directory)
        file.write(b" second")
        directory.rename(directory.with_name("archive"))
        assert get_object(member, "archive/log") == b"first second"


def test_restart_commits_no_partial_rewrite(member):
    put_object(member, "rows", b"old content")
    with (member.mount / "events/rows").open("wb", buffering=0) as file:
        file.write(b"new")
        assert member.terminate() == 0
        member.restart(keep_mount=True)
        content = get_object(member, "rows")
        file.write(b" content")
    sync_path(member.mount)
    assert list(member.mount.glob("unfinished-*")) == []
    assert get_object(member, "rows") == b"new content"
    assert content == b"old content"


def test_stop_keeps_both_contents_of_a_rewritten_file_and_all_of_an_appended_one(member):
    table = member.mount / "events"
    for key in ("log", "rows"):
        put_object(member, key, b"old")
    descriptors = [
        os.open(table / "log", os.O_WRONLY | os.O_APPEND),
        os.open(table / "rows", os.O_WRONLY | os.O_TRUNC),
    ]
    for descriptor in descriptors:
        os.write(descriptor, b"new")
    assert member.terminate() == 0
    member.restart(empty_disk=True)
    for descriptor in descriptors:
        with suppress(OSError):
            os.close(descriptor)
    assert read_files(table) == {"log": b"oldnew", "rows": b"old"}
    [copy] = member.mount.glob("unfinished-*-rows")
    copy.rename(table / "rows")
    assert get_object(member, "rows") == b"new"
