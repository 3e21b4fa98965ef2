"""A file that is being rewritten on the mount keeps its old content until its close."""

import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness import map_in_parallel
from mount_objects import get_object, put_object
from mount_support import expect_errno, publish_part, sync_path


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


@pytest.mark.parametrize("is_synchronized", [False, True])
def test_truncating_open_is_not_committed_by_a_concurrent_snapshot(member, is_synchronized):
    gateway = member.make_gateway_client()
    keys = [f"file_{index}" for index in range(300)]
    map_in_parallel(lambda key: gateway.put_object(Bucket="events", Key=key, Body=b"old"), keys)
    with ExitStack() as open_files, ThreadPoolExecutor() as executor:
        for key in keys:
            snapshot = executor.submit(member.client.create_snapshot, "daily")
            syncs = [executor.submit(sync_path, member.mount) for _ in range(3 * is_synchronized)]
            open_files.enter_context((member.mount / "events" / key).open("wb"))
            for call in [snapshot, *syncs]:
                call.result()
            member.client.delete_snapshot("daily")
        sync_path(member.mount)
        objects = gateway.list_objects_v2(Bucket="events")["Contents"]
    empty_keys = [entry["Key"] for entry in objects if entry["Size"] == 0]
    assert empty_keys == []


def test_script_output_is_not_committed_during_an_inner_redirection(member):
    put_object(member, "file", b"old")
    script = "env printf first; { echo started >&2; read line; } >/dev/null; printf second"
    with (member.mount / "events/file").open("wb") as file:
        child = subprocess.Popen(
            ["sh", "-c", script], stdin=subprocess.PIPE, stdout=file, stderr=subprocess.PIPE
        )
    with child:
        child.stderr.readline()
        # Only the fsync of one of its own directories commits the file.
        publish_part(member.mount / "events", "part", {"rows": b"rows"})
        sync_path(member.mount / "events/part/rows")
        member.client.create_snapshot("daily")
        content = get_object(member, "file")
    assert content == b"old"
    sync_path(member.mount / "events")
    assert get_object(member, "file") == b"firstsecond"


@pytest.mark.parametrize("key", ["file", "part/rows"])
def test_promotion_keeps_both_contents_of_a_rewritten_file(cluster, member, key):
    follower = cluster.start_member("follower", gateway=True, follow=["writer"])
    put_object(member, "file", b"old")
    publish_part(member.mount / "events", "part", {"rows": b"old"})
    with (member.mount / "events" / key).open("wb", buffering=0) as file:
        file.write(b"new")
        follower.client.promote("writer")
        with expect_errno(errno.EROFS):
            os.fsync(file.fileno())
    # This commits the effects of the close, and reports the discarded change.
    with suppress(OSError):
        sync_path(member.mount)
    member.restart(empty_disk=True)
    assert get_object(follower, key) == b"old"
    assert [copy.read_bytes() for copy in member.mount.glob("unfinished-*")] == [b"new"]
