"""A mount outlasts its member's process, unless the journal is refused or no process follows."""

import array
import errno
import itertools
import os
import random
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from harness import wait_until
from harness.mounts import is_mounted
from harness.process import bind_to_parent, make_environment
from mount_support import get_metric, publish_part, read_files, wait_for_files, write_files

CONTENT = random.Random(1).randbytes(3 << 20)


@contextmanager
def expect_ended_mount():
    with pytest.raises(OSError, match="connect") as raised:
        yield
    assert raised.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)


def find_supervisor(pid):
    return wait_until(lambda: psutil.Process(pid).children(), "the member has a supervisor")[0]


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.fixture
def writer(cluster):
    return cluster.start_member("writer", mount=True)


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
def test_open_files_listings_and_staged_parts_continue(writer, stop_method):
    table = writer.mount / "t"
    publish_part(table, "old", {"removed": CONTENT})
    publish_part(table, "many", {f"{index:0200}": b"" for index in range(500)})
    writer.client.create_snapshot("s")
    write_files(table / "tmp_new", {"closed": b"1"})
    with (
        (table / "old/removed").open("rb") as removed,
        (writer.mount / ".snapshots/s/t/old/removed").open("rb") as snapshot_file,
        (table / "tmp_new/open").open("wb", buffering=0) as written,
        os.scandir(table / "many") as listing,
    ):
        (table / "old/removed").unlink()
        written.write(CONTENT)
        inode = os.fstat(written.fileno()).st_ino
        next(listing)
        getattr(writer, stop_method)()
        writer.restart(keep_mount=True)
        written.write(b"end")
        assert removed.read() == snapshot_file.read() == CONTENT
        assert len(list(listing)) == 499
    is_published = "tmp_new" in [part.name for part in writer.client.list_parts("t")]
    assert is_published == (stop_method == "terminate")
    (table / "tmp_new").rename(table / "new")
    assert (table / "new/open").stat().st_ino == inode
    assert writer.client.read_part("t", "new") == {"closed": b"1", "open": CONTENT + b"end"}

    assert writer.terminate() == 0
    assert not is_mounted(writer.mount)


def test_no_call_fails_or_repeats_its_effect_under_frequent_kills(writer):
    is_stopped = threading.Event()

    def publish_parts(table):
        for index in itertools.count():
            if is_stopped.is_set():
                return index
            directory = writer.mount / table
            (directory / "tmp_p").mkdir(parents=True)
            with (directory / "tmp_p/a").open("xb") as stream:
                stream.write(CONTENT[index:])
            os.link(directory / "tmp_p/a", directory / "tmp_p/b")
            (directory / "tmp_p/a").unlink()
            (directory / "tmp_p").rename(directory / f"p{index}")
            assert read_files(directory / f"p{index}") == {"b": CONTENT[index:]}
        raise AssertionError

    generator = random.Random(2)
    with ThreadPoolExecutor() as executor:
        results = {table: executor.submit(publish_parts, table) for table in "abcd"}
        try:
            for _ in range(60):
                # Without the wait, the kill can interrupt the replay.
                writer.restart(keep_mount=True, wait=generator.random() < 0.5)
                time.sleep(generator.uniform(0, 0.08))
            writer.wait_until_live()
        finally:
            is_stopped.set()
    for table, result in results.items():
        assert len(writer.client.list_parts(table)) == result.result() > 0
    wait_until(lambda: get_metric(writer, "mount_open_nodes") == 0, "no open count has leaked")
    assert writer.read_log().count("directory_mounted") == 1


def test_calls_fail_after_the_timeout_although_a_process_waits_for_the_lease(cluster):
    writer = cluster.start_member("writer", mount=True, arguments=["--mount-resume-timeout", "2s"])
    supervisor = find_supervisor(writer.pid)
    writer.pause()
    holder = cluster.start_member("writer")
    writer.restart(keep_mount=True, wait=False)
    with expect_ended_mount():
        (writer.mount / "t").mkdir()
    assert "mount_resume_timed_out" in writer.read_log()
    wait_until(lambda: has_exited(supervisor), "the supervisor has exited")
    holder.terminate()
    writer.wait_until_live()
    (writer.mount / "t").mkdir()


def test_waiting_client_can_be_killed(cluster):
    writer = cluster.start_member("writer", mount=True, arguments=["--mount-resume-timeout", "1h"])
    writer.kill()
    client = subprocess.Popen(["mkdir", writer.mount / "t"])
    with pytest.raises(subprocess.TimeoutExpired):
        client.wait(timeout=1)
    client.kill()
    client.wait(timeout=60)


def overwrite_journal(supervisor, offset):
    descriptors = Path(f"/proc/{supervisor.pid}/fd")

    def find_journal():
        return [path for path in descriptors.iterdir() if "journal" in os.path.realpath(path)[:30]]

    with wait_until(find_journal, "the supervisor has the journal")[0].open("r+b") as journal:
        os.pwrite(journal.fileno(), b"damaged", os.lseek(journal.fileno(), offset, os.SEEK_DATA))


REFUSALS = {
    "standby": "another state directory",
    "damage": "is damaged",
    "version": "has layout=",
    "lost_file": "lacks some",
}


@pytest.mark.parametrize("cause", REFUSALS)
def test_unusable_journal_is_refused(start_cluster, cause):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer", mount=True)
    supervisor = find_supervisor(writer.pid)
    publish_part(writer.mount / "t", "p", {"a": b"1"})
    write_files(writer.mount / "t/tmp_q", {"a": CONTENT})
    expected = {"t/p/a": b"1"}
    writer.kill()
    with ThreadPoolExecutor() as executor:
        rename = executor.submit(os.rename, writer.mount / "t/tmp_q", writer.mount / "t/q")
        with pytest.raises(TimeoutError):
            rename.result(timeout=0.3)
        if cause == "standby":
            standby = cluster.start_member("writer")
            standby.client.insert_part("t", "q", {"a": b"2"})
            expected["t/q/a"] = b"2"
            standby.terminate()
        elif cause == "lost_file":
            files = [path for path in writer.state_directory.rglob("*") if path.is_file()]
            max(files, key=lambda path: path.stat().st_size).unlink()
        else:
            overwrite_journal(supervisor, 0 if cause == "version" else 1 << 20)
        writer.restart(keep_mount=True)
        with expect_ended_mount():
            rename.result()
    [line] = [line for line in writer.read_log().splitlines() if "mount_journal_refused" in line]
    assert REFUSALS[cause] in line
    wait_for_files(writer.mount, expected)


def test_former_writer_resumes_and_refuses_changes_of_its_lost_table(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    old = cluster.start_member("old", mount=True, follow=["new"])
    new = cluster.start_member("new", follow=["old"])
    for table in ("lost", "kept"):
        publish_part(old.mount / table, "p", {"a": b"1"})
        write_files(old.mount / table / "tmp_q", {"a": b"2"})
    with (old.mount / "lost/p/a").open("rb") as stream:
        old.kill()
        cluster.run_cli("promote", "--from", "old", "--table", "lost", "--server", new.url)
        new.client.drop_part("lost", "p")
        new.client.insert_part("lost", "r", {"a": b"3"})
        old.restart(keep_mount=True)
        wait_until((old.mount / "lost/r").exists, "the former writer follows its table")
        assert stream.read() == b"1"
    with pytest.raises(OSError, match="Read-only"):
        (old.mount / "lost/tmp_q").rename(old.mount / "lost/q")
    (old.mount / "kept/tmp_q").rename(old.mount / "kept/q")
    assert old.client.read_part("kept", "q") == {"a": b"2"}
    assert [part.name for part in old.client.list_parts("lost")] == ["r"]


def test_killed_supervisor_is_replaced(writer):
    find_supervisor(writer.pid).kill()
    wait_until(lambda: "mount_supervisor_exited" in writer.read_log(), "the member has noticed")
    with (writer.mount / "f").open("wb") as stream:
        writer.restart(keep_mount=True)
        stream.write(b"1")
    assert (writer.mount / "f").read_bytes() == b"1"


def test_descriptor_store_keeps_the_mount_without_a_supervisor(cluster):
    """The test is the service manager, which ends every process of the unit before a restart."""
    writer = cluster.create_member("writer", mount=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("")
        writer.environment["NOTIFY_SOCKET"] = f"@{manager.getsockname()[1:].decode()}"
        writer.restart()
        message, [(_, _, descriptors)], _, _ = manager.recvmsg(100, socket.CMSG_SPACE(4))
    assert message.split() == [b"FDSTORE=1", b"FDPOLL=0", b"FDNAME=mount"]
    script = 'export LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=mount; exec "$@" 3<&0 </dev/null'
    with (
        socket.socket(fileno=array.array("i", descriptors)[0]) as stored,
        (writer.mount / "f").open("wb", buffering=0) as stream,
    ):
        supervisor = find_supervisor(writer.pid)
        writer.kill()
        supervisor.kill()
        wait_until(lambda: has_exited(supervisor), "the supervisor has exited")
        command = bind_to_parent(["sh", "-c", script, "sh", *writer.command])
        environment = make_environment({**writer.environment, "NOTIFY_SOCKET": ""})
        with subprocess.Popen(command, stdin=stored, env=environment) as process:
            try:
                stream.write(b"1")
                assert (writer.mount / "f").read_bytes() == b"1"
            finally:
                process.kill()
