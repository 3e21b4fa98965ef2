"""A file that is being rewritten on the mount keeps its old content until its close."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import map_in_parallel
from mount_objects import get_object, put_object
from mount_support import publish_part, sync_path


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
