"""Mount calls that overlap a PutObject have the result of some serial order."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
from botocore.exceptions import ClientError

from blobpool import Drop, Rename
from harness import POOL_PREFIX, wait_until
from mount_objects import get_object, list_part_names, put_object
from mount_support import read_files, sync_path, write_files


@pytest.fixture
def cluster(start_cluster):
    # With this TTL, the first stalled head write is a commit, not a renewal.
    return start_cluster(lease_ttl="120s")


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def stall_commits(cluster, delay_seconds):
    return cluster.emulator.inject_fault(
        "stall", delay_seconds=delay_seconds, operations=["put"], key_prefix=f"{POOL_PREFIX}/heads/"
    )


@contextmanager
def overlap_put(cluster, member, key):
    """Yields the future of a PutObject of `key` with the content b"new", during its commit."""
    with ThreadPoolExecutor() as executor, stall_commits(cluster, 1):
        put = executor.submit(put_object, member, key, b"new")
        wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the commit stalls")
        yield put


@contextmanager
def repeat_request(send_request):
    """Calls `send_request` in a loop on two threads until the block ends."""
    has_response, is_stopped = threading.Event(), threading.Event()

    def run_loop():
        while not is_stopped.is_set():
            send_request()
            has_response.set()

    with ThreadPoolExecutor() as executor:
        loops = [executor.submit(run_loop) for _ in range(2)]
        try:
            wait_until(has_response.is_set, "the first request has a response")
            yield
        finally:
            is_stopped.set()
    for loop in loops:
        loop.result()


def find_os_error(call):
    try:
        call()
    except OSError as error:
        return error.strerror
    return None


def test_directory_rename_keeps_an_overlapping_put_under_its_target(cluster, member):
    table = member.mount / "events"
    put_object(member, "source/file", b"old")
    assert read_files(table) == {"source/file": b"old"}
    # ENOTEMPTY is correct if the PutObject is ordered first.
    with overlap_put(cluster, member, "target/file") as put, suppress(OSError):
        (table / "source").rename(table / "target")
    put.result()
    content = get_object(member, "target/file")
    assert content == b"new"


def test_link_keeps_an_overlapping_put_of_a_sibling(cluster, member):
    directory = member.mount / "events/day"
    write_files(directory, {"file": b"old", "original": b"rows"})
    sync_path(member.mount)
    with overlap_put(cluster, member, "day/file") as put, suppress(BlockingIOError):
        os.link(directory / "original", directory / "link")
        sync_path(member.mount)
    # If the link is ordered first, the key is a read-only file of a part.
    expected_content = b"old" if put.exception() else b"new"
    content = get_object(member, "day/file")
    assert content == expected_content


def test_open_without_o_excl_succeeds_during_the_first_put(cluster, member):
    put_object(member, "other", b"rows")
    with overlap_put(cluster, member, "file"):
        error = find_os_error(lambda: (member.mount / "events/file").write_bytes(b"mount"))
    assert error is None


def test_open_for_writing_succeeds_during_repeated_puts(cluster, member):
    gateway = member.make_gateway_client()
    path = member.mount / "events/file"
    with (
        stall_commits(cluster, 0.1),
        repeat_request(lambda: gateway.put_object(Bucket="events", Key="file", Body=os.urandom(8))),
    ):
        errors = {find_os_error(lambda: path.write_bytes(b"mount")) for _ in range(5)}
    assert errors == {None}


def test_rename_commits_a_file_that_was_closed_during_a_refused_put(cluster, member):
    table = member.mount / "events"
    gateway = member.make_gateway_client()
    put_object(member, "data", b"old")
    put_object(member, "marker.new", b"complete")
    assert read_files(table) == {"data": b"old", "marker.new": b"complete"}

    def put_if_absent():
        with suppress(ClientError):
            gateway.put_object(Bucket="events", Key="data", Body=b"other", IfNoneMatch="*")

    new_content = os.urandom(256 * 1024)
    with ThreadPoolExecutor() as executor, (table / "data").open("wb", buffering=0) as file:
        file.write(new_content)
        # The conditional PutObject waits in the commit queue behind this one.
        with overlap_put(cluster, member, "other"), suppress(BlockingIOError):
            executor.submit(put_if_absent)
            # No interface reports the request's lock. If the close precedes it, the test passes.
            time.sleep(0.5)
            file.close()
            (table / "marker.new").rename(table / "marker")
            member.kill()
    member.restart()
    has_marker = "marker" in list_part_names(member)
    content = get_object(member, "data")
    assert not has_marker or len(content) == len(new_content)


@pytest.mark.parametrize("call", ["open", "chmod", "unlink"])
def test_change_succeeds_after_each_of_repeated_puts(cluster, member, call):
    gateway = member.make_gateway_client()
    path = member.mount / "events/file"
    change_file = {
        "open": lambda: path.write_bytes(b"mount"),
        "chmod": lambda: path.chmod(0o600),
        "unlink": lambda: path.unlink(missing_ok=True),
    }[call]
    errors = set()
    with (
        stall_commits(cluster, 0.1),
        repeat_request(lambda: gateway.put_object(Bucket="events", Key="file", Body=os.urandom(8))),
    ):
        for _ in range(5):
            gateway.put_object(Bucket="events", Key="file", Body=b"rows")
            time.sleep(0.05)  # The next PutObject then usually has its lock.
            errors.add(find_os_error(change_file))
    assert errors == {None}


@pytest.mark.parametrize("request_kind", ["snapshot", "mutation"])
def test_later_request_reads_a_file_that_was_closed_under_a_lock(cluster, member, request_kind):
    member.client.insert_part("events", "p1", {"data": b"old"})
    new_content = os.urandom(512 * 1024)
    with (
        ThreadPoolExecutor() as executor,
        (member.mount / "events/p1/data").open("wb", buffering=0) as file,
        stall_commits(cluster, 1),
    ):
        file.write(new_content)
        # This locks p1 without changing it.
        operations = [Rename("events", "p1", "events", "p1"), Drop("events", "absent")]
        executor.submit(member.client.commit_transaction, operations)
        wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the commit stalls")
        file.close()
        if request_kind == "snapshot":
            member.client.create_snapshot("nightly")
            content = member.client.read_file("events", "p1", "data", snapshot="nightly")
        else:
            member.client.insert_part("events", "p2", {"index": b"x"}, base="p1")
            content = member.client.read_file("events", "p2", "data")
    assert len(content) == len(new_content)


def test_handover_of_an_open_file_keeps_an_overlapping_mutation(cluster, member):
    member.client.insert_part("events", "p1", {"data": b"old", "index": b"old"})
    [head_key] = cluster.store.list_objects(f"{POOL_PREFIX}/heads/")
    successor = cluster.start_member("successor", follow=["writer"], arguments=["--no-gc"])
    with (
        ThreadPoolExecutor() as executor,
        (member.mount / "events/p1/index").open("r+b", buffering=0) as index,
        cluster.emulator.inject_fault(
            "stall", delay_seconds=2, operations=["put"], key_prefix=head_key
        ),
    ):
        index.write(b"new")
        mutation = executor.submit(
            member.client.insert_part, "events", "p1", {"data": b"new"}, base="p1", replace=["p1"]
        )
        wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the commit stalls")
        successor.client.promote("writer")
        mutation.result()
    assert successor.client.read_file("events", "p1", "data") == b"new"
