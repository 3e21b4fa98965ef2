"""The close of a file that a child process has inherited precedes later changes."""

import subprocess
from contextlib import contextmanager, suppress

import pytest
from botocore.exceptions import ClientError

from blobpool import Rename
from mount_objects import get_object, list_part_names, put_object
from mount_support import publish_part, read_files, sync_path


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


@contextmanager
def write_inherited_file(path, content):
    """Writes and closes `path`. A child process keeps the descriptor until the block ends."""
    with path.open("wb") as file:
        file.write(content)
        file.flush()
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()])
    with child:
        yield


def test_api_rename_moves_the_closed_content(member):
    member.client.insert_part("events", "part", {"file": b"old"})
    with write_inherited_file(member.mount / "events/part/file", b"new"):
        member.client.commit_transaction([Rename("events", "part", "events", "moved")])
    sync_path(member.mount)
    files = read_files(member.mount / "events")
    assert files == {"moved/file": b"new"}


def test_snapshot_has_the_closed_content(member):
    put_object(member, "file", b"old")
    with write_inherited_file(member.mount / "events/file", b"new"):
        member.client.create_snapshot("daily")
    files = read_files(member.mount / ".snapshots/daily")
    assert files == {"events/file": b"new"}


def test_put_with_the_previous_etag_keeps_the_closed_content(member):
    gateway = member.make_gateway_client()
    etag = gateway.put_object(Bucket="events", Key="file", Body=b"old")["ETag"]
    with write_inherited_file(member.mount / "events/file", b"new"), suppress(ClientError):
        gateway.put_object(Bucket="events", Key="file", Body=b"conditional", IfMatch=etag)
    sync_path(member.mount)
    content = get_object(member, "file")
    assert content == b"new"


def test_fsync_commits_a_closed_empty_file(member):
    put_object(member, "rows", b"rows")
    with write_inherited_file(member.mount / "events/_SUCCESS", b""):
        sync_path(member.mount / "events")
        names = list_part_names(member)
    assert names == ["_SUCCESS", "rows"]


def test_fsync_commits_a_closed_file_that_an_exited_child_has_written(member):
    put_object(member, "file", b"old")
    with (member.mount / "events/file").open("wb") as file:
        subprocess.run(["printf", "new"], stdout=file, check=True)
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()])
    with child:
        sync_path(member.mount / "events")
        content = get_object(member, "file")
    assert content == b"new"


def test_fsync_commits_a_closed_file_that_was_only_truncated(member):
    put_object(member, "day/file", b"old")
    with write_inherited_file(member.mount / "events/day/file", b""):
        sync_path(member.mount / "events")
        assert get_object(member, "day/file") == b""


def test_api_rename_moves_the_closed_content_without_a_child_process(member):
    contents = set()
    for index in range(200):
        source, target = f"part_{index}", f"moved_{index}"
        member.client.insert_part("events", source, {"file": b"old"})
        # close() returns before the member has received the kernel's RELEASE request.
        (member.mount / "events" / source / "file").write_bytes(b"new")
        member.client.commit_transaction([Rename("events", source, "events", target)])
        contents.add(member.client.read_part("events", target)["file"])
    assert contents == {b"new"}


@pytest.mark.parametrize("first_command", ["true", "env printf first"])
def test_redirected_file_keeps_its_content_while_the_command_runs(member, first_command):
    put_object(member, "file", b"old")
    script = f"{first_command}; echo started >&2; read line"
    with (member.mount / "events/file").open("wb") as file:
        child = subprocess.Popen(
            ["sh", "-c", script], stdin=subprocess.PIPE, stdout=file, stderr=subprocess.PIPE
        )
    with child:
        child.stderr.readline()
        publish_part(member.mount / "events", "part", {"rows": b"rows"})
        sync_path(member.mount / "events/part")
        assert get_object(member, "file") == b"old"
