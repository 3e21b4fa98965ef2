"""A commit has each file as it was at its last close or fsync."""

import mmap
import os
import subprocess
import sys
import time
from contextlib import ExitStack, suppress

import pytest

from harness import BLOB_PREFIX, wait_until
from mount_objects import get_object, put_object, restart_without_cache
from mount_support import get_metric, publish_part, sync_path, write_files
from s3_support import MIB


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


def test_close_commits_a_file_that_a_child_has_inherited(member):
    table = member.mount / "events"
    write_files(table, {"data": b"old", "done.new": b""})
    sync_path(table)
    with ExitStack() as stack:
        with (table / "data").open("wb") as file:
            child = stack.enter_context(
                subprocess.Popen(["sleep", "600"], pass_fds=[file.fileno()])
            )
            stack.callback(child.kill)
            file.write(b"new")
        (table / "done.new").rename(table / "done")
        assert get_object(member, "data") == b"new"


def test_close_of_a_duplicate_descriptor_commits_nothing(member):
    table = member.mount / "events"
    write_files(table, {"data": b"old"})
    with (table / "data").open("wb", buffering=0) as file:
        file.write(b"n")
        os.close(os.dup(file.fileno()))
        subprocess.run(["true"], pass_fds=[file.fileno()], check=True)
        sync_path(table)
        assert get_object(member, "data") == b"old"


@pytest.mark.parametrize("trigger", ["chmod", "rewrite", "ancestor_rename", "promotion"])
def test_rewrite_is_not_committed_before_its_close(cluster, member, trigger):
    member.client.insert_part("other", "p1", {"a": b"1"})
    put_object(member, "day/data", b"old content")
    path = member.mount / "events/day/data"
    wait_until(path.exists, "the mount has the file")
    if trigger == "chmod":
        path.chmod(0o600)
    elif trigger == "rewrite":
        path.write_bytes(b"old content")
    key = "day/data"
    with path.open("wb", buffering=0) as file:
        file.write(b"new")
        if trigger == "ancestor_rename":
            path.parent.rename(member.mount / "events/archive")
            key = "archive/data"
        elif trigger == "promotion":
            cluster.start_member("new").client.promote("writer", table="other")
        sync_path(member.mount)
        assert get_object(member, key) == b"old content"
    sync_path(member.mount)
    assert get_object(member, key) == b"new"


def test_change_of_a_part_omits_the_unfinished_rewrite_of_another_file(member):
    part = member.mount / "events/p1"
    publish_part(part.parent, "p1", {"a": b"old content"})
    with (part / "a").open("wb", buffering=0) as file:
        file.write(b"new")
        (part / "b").write_bytes(b"other")
        sync_path(part / "b")
        files = member.client.read_part("events", "p1")
        assert (files["a"], files["b"]) == (b"old content", b"other")
    sync_path(part)
    assert member.client.read_file("events", "p1", "a") == b"new"


@pytest.mark.parametrize("flag", [os.O_SYNC, os.O_DSYNC])
def test_synchronous_write_is_durable(member, flag):
    (member.mount / "events").mkdir()
    descriptor = os.open(member.mount / "events/log", os.O_WRONLY | os.O_CREAT | flag, 0o644)
    with os.fdopen(descriptor, "wb", buffering=0) as file:
        file.write(b"record")
        assert get_object(member, "log") == b"record"


def test_writeback_in_an_outage_is_kept(cluster, member):
    put_object(member, "index", b"old" + os.urandom(40 * MIB))
    restart_without_cache(member)
    with (
        (member.mount / "events/index").open("r+b") as file,
        mmap.mmap(file.fileno(), 4096) as mapping,
    ):
        mapping[:3] = b"new"
        with cluster.emulator.refuse_connections(), pytest.raises((BlockingIOError, TimeoutError)):
            os.fsync(file.fileno())

        def try_fsync():
            with suppress(BlockingIOError):
                os.fsync(file.fileno())
                return True

        wait_until(try_fsync, "fsync succeeds")
    assert get_object(member, "index")[:3] == b"new"


@pytest.mark.parametrize(
    "call", ["os.truncate(sys.argv[1], 3)", "os.write(os.open(sys.argv[1], os.O_WRONLY), b'STALE')"]
)
def test_call_of_a_killed_process_has_no_later_effect(cluster, member, call):
    put_object(member, "data", os.urandom(MIB))
    restart_without_cache(member)
    path = member.mount / "events/data"
    call_name = "setattr" if "truncate" in call else "write"
    with cluster.emulator.inject_fault(
        "stall", delay_seconds=5, operations=["get"], key_prefix=BLOB_PREFIX
    ):
        command = [sys.executable, "-uc", f"import os, sys; print(); {call}", path]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            time.sleep(0.5)
            process.kill()
        path.write_bytes(b"synchronized")
        sync_path(path)
    wait_until(
        lambda: get_metric(member, "mount_calls_total", call=call_name) > (call_name == "write"),
        "the killed process's call has ended",
    )
    sync_path(path)
    assert get_object(member, "data") == b"synchronized"


@pytest.mark.parametrize(
    "change", ["os.write(file, b'new')", "pages = mmap.mmap(file, 3); pages[:] = b'new'"]
)
def test_writes_of_a_process_that_is_killed_during_a_restart_are_committed(member, change):
    path = member.mount / "events/data"
    write_files(path.parent, {"data": b"old"})
    sync_path(path)
    program = f"import mmap, os, sys; file = os.open(sys.argv[1], os.O_RDWR); {change}; "
    command = [sys.executable, "-uc", program + "print(); input(); os.close(file); input()", path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        member.kill()
        os.write(process.stdin.fileno(), b"\n")
        time.sleep(0.5)
        process.kill()
        time.sleep(1)  # The supervisor checks for killed callers every 0.1 s.
        member.restart(keep_mount=True)
    wait_until(lambda: get_object(member, "data") == b"new", "the write is committed", timeout=30)


def test_stop_of_a_mount_in_use_publishes_staging_directories(member):
    write_files(member.mount, {"other/file": b"", "events/tmp_export/data": b"rows"})
    with (member.mount / "other/file").open("rb"):
        assert member.terminate() == 0
    member.restart()
    assert member.client.read_part("events", "tmp_export") == {"data": b"rows"}


def test_promotion_publishes_the_staging_directory_of_a_new_table(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    member.client.insert_part("other", "p1", {"data": b"other"})
    write_files(member.mount, {"events/tmp_p1/data": b"rows"})
    follower.client.promote("writer")
    assert follower.client.read_part("events", "tmp_p1") == {"data": b"rows"}


def test_rewrite_in_a_part_stores_its_time(member):
    path = member.mount / "events/p1/total"
    publish_part(member.mount / "events", "p1", {"total": b"100"})
    path.write_bytes(b"200")
    sync_path(path)
    expected_time = path.stat().st_mtime_ns
    member.restart()
    assert path.stat().st_mtime_ns == expected_time
