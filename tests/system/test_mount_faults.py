"""The mount through kills, outages, promotions and stalled clients."""

import errno
import hashlib
import os
import random
import signal
import subprocess
from contextlib import ExitStack

import pytest

from harness import wait_until
from harness.mounts import is_mounted
from mount_support import (
    expect_errno,
    get_metric,
    publish_part,
    read_files,
    wait_for_files,
    write_files,
)

MIB = 1 << 20


def assert_is_unwritable(directory):
    """Its permissions stop every user but root, and ClickHouse's disk is blocked for root too."""
    assert not is_mounted(directory)
    assert directory.stat().st_mode & 0o222 == 0
    with expect_errno(errno.ELOOP):
        (directory / ".clickhouse/store/abc").mkdir(parents=True)


def test_sigterm_commits_writes_and_protects_the_mount_point(cluster):
    writer = cluster.start_member("writer", mount=True, arguments=["--mount-resume-timeout", "0s"])
    (writer.mount / "closed").write_bytes(b"1")
    with (writer.mount / "open").open("wb", buffering=0) as stream:
        stream.write(b"2")
        assert writer.terminate() == 0

    assert_is_unwritable(writer.mount)
    writer.restart()
    assert read_files(writer.mount) == {"closed": b"1", "open": b"2"}


def test_standby_mounts_only_when_it_takes_over(cluster):
    writer = cluster.start_member("writer", mount=True)
    standby = cluster.start_member("writer", mount=True, state="standby")
    publish_part(writer.mount / "events", "p", {"a": b"1"})
    assert_is_unwritable(standby.mount)

    writer.terminate()
    standby.wait_until_live()

    assert read_files(standby.mount / "events") == {"p/a": b"1"}


def test_unusable_mount_point_fails_the_start(cluster):
    writer = cluster.start_member("writer", mount=True)
    occupied = cluster.directory / "occupied"
    write_files(occupied, {"data": b"1"})
    for directory, message in ((writer.mount, "is in use"), (occupied, "which it would hide")):
        other = cluster.create_member("other", arguments=["--mount", directory])
        with pytest.raises(RuntimeError):
            other.restart()
        assert message in other.read_log()


def test_member_exits_if_its_directory_is_unmounted(cluster):
    writer = cluster.start_member("writer", mount=True)
    subprocess.run(["fusermount3", "-u", writer.mount], check=True)
    assert not is_mounted(writer.mount)
    assert writer.wait_for_exit() != 0
    assert "was unmounted" in writer.read_log()


def test_client_that_is_blocked_by_an_outage_can_be_killed(cluster):
    writer = cluster.start_member("writer", mount=True)
    publish_part(writer.mount / "events", "p", {"a": b"1"})
    with cluster.emulator.inject_fault("throttle"):
        client = subprocess.Popen(["mv", writer.mount / "events/p", writer.mount / "events/q"])
        wait_until(lambda: get_metric(writer, "mount_pending_transactions"), "the rename waits")
        client.terminate()
        assert client.wait(timeout=60) == -signal.SIGTERM
    wait_for_files(writer.mount / "events", {"q/a": b"1"})


def test_promotion_drains_the_old_mount_and_opens_the_new_one(cluster):
    old = cluster.start_member("old", mount=True)
    new = cluster.start_member("new", mount=True, follow=["old"])
    for table in ("events", "metrics"):
        publish_part(old.mount / table, "p", {"a": b"1"})
    wait_for_files(new.mount / "events", {"p/a": b"1"})
    assert not os.access(new.mount / "events", os.W_OK)

    with (old.mount / "events/log").open("wb", buffering=0) as stream:
        stream.write(b"unflushed")
        new.client.promote("old", table="events")
        with expect_errno(errno.EROFS):
            stream.write(b"late")

    (new.mount / "events/p").rename(new.mount / "events/q")
    publish_part(old.mount / "metrics", "q", {"a": b"2"})
    for member in (old, new):
        wait_for_files(member.mount / "events", {"q/a": b"1", "log": b"unflushed"})
        wait_for_files(member.mount / "metrics", {"p/a": b"1", "q/a": b"2"})


def test_stalled_clients_leave_memory_to_the_others(start_cluster):
    cluster = start_cluster(gc_grace=None)
    writer = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "128MiB"])
    content = random.Random(1).randbytes(48 * MIB)
    publish_part(writer.mount / "events", "p", {"a": content})
    with ExitStack() as stack:
        for index in range(20):
            path = writer.mount / f"events/stalled-{index}"
            stack.enter_context(path.open("wb")).write(content[index + 1 :][: 5 * MIB])
            stack.callback(path.unlink)
            reader = stack.enter_context((writer.mount / "events/p/a").open("rb"))
            reader.seek(2 * MIB * index)
            reader.read(MIB)
        wait_until(lambda: get_metric(writer, "buffered_bytes") == 0, "no buffer is held")
        assert get_metric(writer, "mount_staged_bytes", medium="memory") <= 12 * MIB

        publish_part(writer.mount / "events", "q", {"a": content[::-1]})
        copy = (writer.mount / "events/q/a").read_bytes()[::-1]
        assert hashlib.sha256(copy).digest() == hashlib.sha256(content).digest()
