"""fsync and rename fail exactly if their data was discarded."""

import errno
import os

import pytest

from harness import wait_until
from mount_support import (
    expect_errno,
    get_metric,
    publish_part,
    sync_path,
    wait_for_files,
    write_files,
)
from small_disk import DISK_SIZE, mount_small_disk


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


def test_fsync_fails_after_a_promotion_has_discarded_the_write(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    path = member.mount / "events/log"
    write_files(path.parent, {"log": b"first;"})
    sync_path(path)
    with path.open("ab", buffering=0) as file:
        file.write(b"second;")
        member.pause()
        follower.client.promote("writer")
        position = follower.client.insert_part("events", "p1", {"a": b"1"}).position
        member.resume()
        member.client.list_parts("events", min_position=position)
        wait_until((path.parent / "p1").exists, "the former writer follows the table")
        with expect_errno(errno.EROFS):
            os.fsync(file.fileno())
    assert path.read_bytes() == b"first;"


def test_repeated_directory_fsync_reports_a_rejected_commit(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    table = member.mount / "events"
    write_files(table, {"first": b"1"})
    sync_path(table)
    with cluster.emulator.inject_fault("throttle", access_key=member.access_key):
        (table / "second").write_bytes(b"2")
        follower.client.promote("writer")
    wait_until(lambda: get_metric(member, "mount_pending_transactions") == 0, "the rejection")
    member.wait_until_live()
    wait_for_files(table, {"first": b"1"})
    for _ in range(2):
        with expect_errno(errno.EROFS):
            sync_path(table)
    member.client.promote("follower", failback=True)
    sync_path(table)


def test_refused_write_fails_no_fsync_after_a_failback(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    part = member.mount / "events/day"
    publish_part(part.parent, "day", {"old.log": b"record"})
    with (part / "old.log").open("ab", buffering=0) as file:
        follower.client.promote("writer")
        with expect_errno(errno.EROFS):
            file.write(b"refused")
    member.client.promote("follower", failback=True)
    for name in ("new.log", "old.log"):
        with (part / name).open("ab", buffering=0) as file:
            file.write(b"record")
            os.fsync(file.fileno())


def test_refused_write_fails_the_rename_of_its_staging_directory_after_a_failback(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    table = member.mount / "events"
    publish_part(table, "p1", {"data": b"old"})
    (table / "tmp_p2").mkdir()
    with (table / "tmp_p2/data").open("wb", buffering=0) as file:
        file.write(b"first;")
        follower.client.promote("writer")
        with expect_errno(errno.EROFS):
            file.write(b"refused;")
    member.client.promote("follower", failback=True)
    publish_part(table, "p3", {"data": b"new"})
    with expect_errno(errno.EROFS):
        (table / "tmp_p2").rename(table / "p2")
    (table / "tmp_p2/data").write_bytes(b"complete")
    (table / "tmp_p2").rename(table / "p2")
    assert member.client.read_part("events", "p2") == {"data": b"complete"}


@pytest.mark.parametrize(
    ("written", "source", "target"),
    [("p1/data.new", "p1/data.new", "p1/data"), ("p2.new/data", "p2.new", "p2")],
)
def test_rename_fails_after_a_failed_write_until_the_file_is_rewritten(
    cluster, written, source, target
):
    member = cluster.create_member("writer", mount=True, arguments=["--memory-limit", "128MiB"])
    table = member.mount / "events"
    with mount_small_disk(member.state_directory):
        member.restart()
        publish_part(table, "p1", {"data": b"old"})
        (table / written).parent.mkdir(exist_ok=True)
        with expect_errno(errno.ENOSPC):
            (member.state_directory / "filler").write_bytes(bytes(DISK_SIZE))
        with expect_errno(errno.ENOSPC):
            (table / written).write_bytes(os.urandom(2 * DISK_SIZE))
        with expect_errno(errno.ENOSPC):
            (table / source).rename(table / target)
        (table / written).write_bytes(b"")
        (table / source).rename(table / target)
