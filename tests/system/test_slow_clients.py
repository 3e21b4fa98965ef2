"""Slow, stalled and vanished clients hold nothing that other requests need."""

import contextlib
import random
import select
import socket
from pathlib import Path

import pytest

from harness import map_in_parallel, wait_until
from harness.certificates import create_certificate
from harness.process import get_peak_memory_mib
from harness.slow_clients import (
    FILE_CONTENT,
    MOUNT_KINDS,
    NETWORK_KINDS,
    TLS_KINDS,
    SlowClientFactory,
    raise_open_file_limit,
)
from mount_support import get_metric
from raw_api import PART_PATH, begin_upload, make_tar, read_reply

MEMORY_LIMIT_MIB = 256
MEMORY_ARGUMENTS = ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"]


def count_spool_files(member):
    return sum(path.name.startswith("spool-") for path in member.list_open_paths())


def check_other_requests(factory, name):
    content = random.Random(name).randbytes(20 << 20)
    factory.client.insert_part("events", f"{name}-small", {"a": content[:44_000]})
    factory.client.insert_part("events", name, {"a": content})
    assert factory.client.read_part("events", name) == {"a": content}
    factory.gateway.put_object(Bucket="objects", Key=name, Body=content[1:])
    assert factory.gateway.get_object(Bucket="objects", Key=name)["Body"].read() == content[1:]
    assert len(factory.client.list_parts("listed")) == 2000


@pytest.mark.parametrize("client_count", [60, pytest.param(2000, marks=pytest.mark.fleet)])
@pytest.mark.parametrize("interface", ["plain", "tls", "mount"])
def test_stalled_clients_leave_the_memory_to_others_and_can_continue(
    start_cluster, require_tool, tmp_path, interface, client_count
):
    kinds = {"plain": NETWORK_KINDS, "tls": TLS_KINDS, "mount": MOUNT_KINDS}[interface]
    arguments, certificate = MEMORY_ARGUMENTS, None
    if interface == "tls":
        certificate, key = create_certificate(tmp_path)
        arguments = [*arguments, "--tls-certificate", certificate, "--tls-key", key]
    elif interface == "mount":
        require_tool(Path("/dev/fuse"))
    member = start_cluster(gc_grace=None, lease_ttl=None).create_member(
        "writer", gateway=True, mount=interface == "mount", arguments=arguments
    )
    member.start()
    factory = SlowClientFactory(member, certificate)

    clients = map_in_parallel(
        lambda index: factory.start_client(kinds[index % len(kinds)], index), range(client_count)
    )
    check_other_requests(factory, "beside-stalled")
    for client in clients[-2 * len(kinds) :] + clients[: 2 * len(kinds)]:
        client.trickle()
        client.finish()
    for client in clients:
        client.close()
    check_other_requests(factory, "beside-vanished")
    wait_until(lambda: count_spool_files(member) == 0, "the spool is empty")
    # The sanitizers, which multiply the memory, run only the smaller case.
    if client_count == 2000:
        assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


@pytest.mark.parametrize("client_count", [200, pytest.param(2000, marks=pytest.mark.fleet)])
def test_incomplete_large_headers_are_bounded_and_exclude_nobody(cluster, client_count):
    member = cluster.start_member("writer", arguments=MEMORY_ARGUMENTS)
    raise_open_file_limit()
    prefix = b"GET /v1/changes HTTP/1.1\r\nHost: localhost\r\nPadding: " + b"x" * 250_000
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(client_count):
            connection = socket.create_connection(("127.0.0.1", member.port.number), timeout=90)
            connections.append(stack.enter_context(connection))
            with contextlib.suppress(ConnectionError):
                connection.sendall(prefix)
        poller = select.poll()
        for connection in connections:
            poller.register(connection, select.POLLIN)
        wait_until(lambda: len(poller.poll(0)) == client_count - 64, "all but 64 are closed")
        connection = stack.enter_context(
            socket.create_connection(("127.0.0.1", member.port.number))
        )
        connection.sendall(prefix + b"\r\n\r\n")
        assert connection.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
    if client_count == 2000:
        assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


def test_stall_changes_no_content_hash(cluster):
    member = cluster.start_member("writer", arguments=MEMORY_ARGUMENTS)
    files = {"a": b"1", "b": FILE_CONTENT * 5 + b"2", "c": b"3"}
    connection, remainder = begin_upload(member, PART_PATH, make_tar(files))
    wait_until(
        lambda: count_spool_files(member) == 1 and get_metric(member, "buffered_bytes") == 0,
        "the upload holds no memory",
    )
    connection.send(remainder)
    content_hash = read_reply(connection).document["content_hash"]
    assert member.client.read_part("events", "p1") == files
    member.client.insert_part("events", "p2", files)
    assert member.client.get_part("events", "p2").content_hash == content_hash


def test_spool_file_outlasts_a_kill_and_is_then_removed(cluster):
    """A killed process would wait for the disk to free an unlinked file."""
    member = cluster.start_member("writer", arguments=MEMORY_ARGUMENTS)
    archive = make_tar({"a": FILE_CONTENT * 5})

    def count_named_files():
        return len(list(member.state_directory.glob("spool-*")))

    connection, remainder = begin_upload(member, PART_PATH, archive)
    wait_until(lambda: count_named_files() == 1, "the upload has a spool file")
    connection.send(remainder)
    assert "content_hash" in read_reply(connection).document
    wait_until(lambda: count_named_files() == 0, "the completed upload's file is removed")

    connection, _ = begin_upload(member, f"{PART_PATH}-2", archive)
    wait_until(lambda: count_named_files() == 1, "the second upload has a spool file")
    member.kill()
    connection.close()
    [orphaned_path] = member.state_directory.glob("spool-*")
    unrelated_path = member.state_directory / "spool-notes"
    unrelated_path.touch()
    member.restart()
    wait_until(lambda: not orphaned_path.exists(), "the killed process's file is removed")
    assert member.terminate() == 0
    assert unrelated_path.exists()


def test_stalled_clients_succeed_without_a_spool(cluster):
    member = cluster.start_member("writer", gateway=True, arguments=MEMORY_ARGUMENTS)
    factory = SlowClientFactory(member)
    member.erase_disk()
    member.state_directory.touch()
    clients = [factory.start_client(kind, index) for index, kind in enumerate(NETWORK_KINDS)]
    wait_until(lambda: "spool_write_failed" in member.read_log(), "the spool has failed")
    check_other_requests(factory, "p")
    for client in clients:
        client.finish()
        client.close()
