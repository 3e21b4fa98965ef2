"""A call on the mount succeeds although a name that the kernel has cached was replaced."""

import ctypes
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from mount_support import get_metric, publish_part, sync_path, write_files

AT_FDCWD = -100
RENAME_EXCHANGE = 2


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def exchange_paths(first, second):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def test_exchange_of_open_files_succeeds_after_a_kill_during_its_commit(cluster, member):
    table = member.mount / "events"
    write_files(table, {"a": b"first", "b": b"second"})
    sync_path(table)
    with (table / "a").open("r+b"), (table / "b").open("r+b"), ThreadPoolExecutor() as executor:
        with cluster.emulator.refuse_connections():
            exchange = executor.submit(exchange_paths, table / "a", table / "b")
            wait_until(
                lambda: get_metric(member, "mount_pending_transactions") > 0,
                "the exchange waits for its commit",
            )
            member.kill()
        time.sleep(1.2)  # The kernel caches a name for 1 s.
        member.restart(keep_mount=True)
        exchange.result()
    assert member.client.read_part("events", "a") == {"object": b"second"}


def test_rename_of_an_open_file_succeeds_while_a_put_replaces_it(member):
    gateway = member.make_gateway_client()
    table = member.mount / "events"
    table.mkdir()
    with ThreadPoolExecutor() as executor:
        for index in range(20):
            path = table / f"source_{index}"
            with path.open("w+b") as file:
                os.fsync(file.fileno())
                put = executor.submit(
                    gateway.put_object, Bucket="events", Key=path.name, Body=b"new"
                )
                time.sleep(index % 10 / 1000)
                path.rename(table / f"target_{index}")
                put.result()


def test_rename_publishes_mapped_writes_while_an_ancestor_is_renamed(member):
    table = member.mount / "events"
    with ThreadPoolExecutor() as executor:
        for index in range(10):
            member.client.insert_part("events", f"old_{index}/hour/part", {"file": b"rows"})
            path = table / f"old_{index}/hour/source"
            path.write_bytes(bytes(4))
            directory = os.open(path.parent, os.O_RDONLY)
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 4) as mapping:
                mapping[:] = b"rows"
                rename = executor.submit(
                    os.rename, "source", "target", src_dir_fd=directory, dst_dir_fd=directory
                )
                time.sleep(index / 1000)
                (table / f"old_{index}").rename(table / f"new_{index}")
                rename.result()
                files = member.client.read_part("events", f"new_{index}/hour/target")
            os.close(directory)
            assert files == {"object": b"rows"}


def test_follower_reads_through_a_directory_that_has_just_become_a_symlink(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    table = member.mount / "events"
    for name in "current", "next":
        publish_part(table, name, {"rows": name.encode()})
    (table / "link").symlink_to("next")
    wait_until((follower.mount / "events/current").exists, "the follower has the directory")
    exchange_paths(table / "link", table / "current")
    position = member.client.insert_part("other", "part", {"file": b"rows"}).position
    follower.client.list_parts("events", min_position=position)
    assert (follower.mount / "events/current/rows").read_bytes() == b"next"
