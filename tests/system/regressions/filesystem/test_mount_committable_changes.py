"""Only changes that can be committed whole enter the tree, and each is committed."""

import errno
import os
import time
from contextlib import ExitStack, suppress

import pytest

from harness import wait_until
from mount_objects import (
    delete_all_blobs,
    get_object,
    list_part_names,
    put_object,
)
from mount_support import (
    expect_errno,
    get_metric,
    publish_part,
    read_files,
    sync_path,
    wait_for_files,
    write_files,
)
from s3_support import MIB


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


@pytest.mark.parametrize("call", ["rename", "rename_table", "chmod", "link"])
def test_change_of_a_damaged_file_is_refused(cluster, member, call):
    table = member.mount / "events"
    table.mkdir(mode=0o750)
    sync_path(table)
    # The head could carry a copy of a smaller blob.
    put_object(member, "a", os.urandom(MIB))
    member.terminate()
    delete_all_blobs(cluster)
    member.restart(empty_disk=True)
    calls = {
        "rename": lambda: (table / "a").rename(table / "c"),
        "rename_table": lambda: table.rename(member.mount / "archive"),
        "chmod": lambda: (table / "a").chmod(0o600),
        "link": lambda: os.link(table / "a", table / "c"),
    }
    with expect_errno(errno.EIO):
        calls[call]()
    (table / "a").unlink()
    (table / "b").write_bytes(b"new")
    sync_path(table / "b")
    assert list_part_names(member) == ["b"]


def test_directory_with_a_copied_metadata_file_can_be_renamed(member):
    directory = member.mount / "events/p1"
    directory.mkdir(parents=True)
    publish_part(member.mount / "source", "p1", {"data": b"rows"})
    (member.mount / "source/p1/data").chmod(0o600)
    sync_path(member.mount)
    files = member.client.read_part("source", "p1")
    gateway = member.make_gateway_client()
    for name in files:
        gateway.copy_object(Bucket="events", Key=f"p1/{name}", CopySource=f"source/p1/{name}")
    wait_for_files(directory, files)
    directory.rename(directory.with_name("archive"))
    assert {name: get_object(member, f"archive/{name}") for name in files} == files


def test_link_from_a_snapshot_outlasts_the_snapshot(member):
    files = {"data": os.urandom(3 * MIB + 1)}
    member.client.insert_part("events", "p1", files)
    member.client.create_snapshot("nightly")
    staging = member.mount / "copy/tmp_p1"
    staging.mkdir(parents=True)
    os.link(member.mount / ".snapshots/nightly/events/p1/data", staging / "data")
    member.client.delete_snapshot("nightly")
    staging.rename(staging.with_name("p1"))
    assert member.client.read_part("copy", "p1") == files


@pytest.mark.long
def test_rename_that_exceeds_one_commit_is_refused(member):
    directory = member.mount / "events/current"
    write_files(directory.parent, {"next/file": b""})
    directory.mkdir()
    for index in range(50_001):
        os.close(os.open(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT, 0o644))
    with expect_errno(errno.EXDEV):
        directory.parent.rename(member.mount / "archive")
    assert len(list(directory.iterdir())) == 50_001


@pytest.mark.parametrize("name", ["c" * 256, ".blobpool-metadata"], ids=["long", "reserved"])
def test_change_of_a_part_keeps_the_files_that_the_mount_cannot_create(member, name):
    files = {"count.txt": b"1", name: b"column"}
    member.client.insert_part("events", "p1", files)
    path = member.mount / "events/p1/count.txt"
    wait_until(path.exists, "the mount has the part")
    with expect_errno(errno.EPERM) if name.startswith(".") else ExitStack():
        path.chmod(0o444)
    sync_path(path)
    assert files.items() <= member.client.read_part("events", "p1").items()


def test_large_discarded_directory_is_dropped(member):
    table = member.mount / "events"
    write_files(table, {"kept": b""} | {f"day/{index}": b"x" for index in range(1100)})
    sync_path(table)
    (table / "day").rename(table / "delete_tmp_day")
    assert list_part_names(member) == ["kept"]


def test_commit_outlasts_denied_access(cluster, member):
    content = os.urandom(MIB)
    cluster.emulator.add_fault("error", status=403, duration_seconds=2)
    write_files(member.mount, {"events/data": content})
    with suppress(BlockingIOError):
        sync_path(member.mount / "events/data")
    wait_until(lambda: get_metric(member, "mount_pending_transactions") == 0, "the commit")
    assert get_object(member, "data") == content


def test_sparse_file_of_the_maximum_size_is_committed(member):
    write_files(member.mount, {"images/disk": b"start"})
    os.truncate(member.mount / "images/disk", 1 << 40)
    write_files(member.mount, {"events/rows": b"rows"})
    with suppress(BlockingIOError):
        sync_path(member.mount / "events/rows")
    wait_until(lambda: get_metric(member, "mount_pending_transactions") == 0, "the commit")
    with (member.mount / "images/disk").open("rb") as file:
        assert file.read(6) == b"start\0"
        file.seek((1 << 40) - 2)
        assert file.read() == bytes(2)


@pytest.mark.long
def test_appends_outlast_a_partition_and_a_restart(start_cluster):
    cluster = start_cluster(latency="s3", lease_ttl="5s", gc_grace="5s")
    member = cluster.start_member("writer", mount=True, gateway=True)
    collector = cluster.start_member("collector")
    path = member.mount / "events/log"
    content = bytearray(os.urandom(2000))
    write_files(path.parent, {"log": content})
    sync_path(path)

    def append_lines(line_count):
        for _ in range(line_count):
            with path.open("ab") as file:
                file.write(b"line\n")
            content.extend(b"line\n")
            time.sleep(0.01)

    append_lines(200)
    with cluster.emulator.inject_fault("throttle", access_key=member.access_key):
        append_lines(20)
        for _ in range(35):
            collector.client.collect_garbage()
            time.sleep(1)
        member.kill()
    member.restart(keep_mount=True)
    sync_path(path)
    assert get_object(member, "log") == content


def test_restart_in_an_outage_longer_than_the_resume_timeout_keeps_the_mount(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--mount-resume-timeout", "8s"])
    write_files(member.mount, {"events/tmp_p1/data": b"rows"})
    with cluster.emulator.inject_fault("throttle"):
        member.restart(keep_mount=True, wait=False)
        time.sleep(12)
    member.wait_until_live()
    assert read_files(member.mount / "events") == {"tmp_p1/data": b"rows"}
