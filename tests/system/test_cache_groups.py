"""Members read from each other's caches, and no fault of a peer changes an answer."""

import itertools
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from harness import BLOB_PREFIX, make_part_files, map_in_parallel, wait_until
from mount_support import get_metric

PART_SIZE = 3_000_000


class FaultyLink(socketserver.BaseRequestHandler):
    """Forwards a connection to `server.member_port`, and applies `server.fault` to the replies."""

    def handle(self):
        address = ("127.0.0.1", self.server.member_port)
        with suppress(OSError), socket.create_connection(address) as member:
            threading.Thread(target=self.forward_requests, args=[member], daemon=True).start()
            while data := bytearray(member.recv(1 << 20)):
                if self.server.fault == "slow":
                    time.sleep(0.3)
                if self.server.fault == "corrupt" and len(data) > 10_000:
                    data[5_000] ^= 1
                if self.server.fault != "partitioned":
                    self.request.sendall(data)

    def forward_requests(self, member):
        with suppress(OSError):
            while data := self.request.recv(1 << 20):
                member.sendall(data)
            member.shutdown(socket.SHUT_RDWR)


@contextmanager
def advertise_through_faulty_link(member):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), FaultyLink) as server:
        server.daemon_threads, server.member_port, server.fault = True, member.port.number, None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        member.command += ["--advertise", f"127.0.0.1:{server.server_address[1]}"]
        try:
            yield server
        finally:
            server.shutdown()


def wait_for_peers(members, peer_count):
    wait_until(
        lambda: all(get_metric(member, "cache_peers") == peer_count for member in members),
        f"each member has {peer_count} cache peers",
    )


def sum_counter(members, name):
    return sum(get_metric(member, f"peer_cache_{name}_total") for member in members)


def insert_and_verify_part(writer, readers, name):
    files = make_part_files(name, size=PART_SIZE, column_count=8)
    position = writer.client.insert_part("t", name, files).position

    def verify_part(reader):
        assert (
            reader.make_client(retry_timeout=0).read_part("t", name, min_position=position) == files
        )

    map_in_parallel(verify_part, readers)


def test_readers_share_downloads_within_their_group(cluster):
    (writer,), readers = cluster.start_fleet(1, 6, arguments=["--cache-group", "zone a"])
    outsider = cluster.start_member("outsider", follow=[writer.name])
    wait_for_peers(readers, 6)
    for index in range(4):
        insert_and_verify_part(writer, readers, f"p{index}")
    # A hedge on a busy machine downloads a block again.
    assert cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_sent"] < 3 * 4 * PART_SIZE
    insert_and_verify_part(writer, [outsider], "last")
    assert sum_counter([outsider], "received_bytes") == sum_counter([outsider], "sent_bytes") == 0


@pytest.mark.parametrize("fault", ["slow", "partitioned", "corrupt", "paused", "killed"])
def test_reads_succeed_without_a_retry_while_a_peer_fails(cluster, fault):
    (writer,), readers = cluster.start_fleet(1, 2)
    peer = cluster.create_member("peer", follow=[writer.name])
    part_indexes, is_finished = itertools.count(), threading.Event()

    def run_load():
        while not is_finished.is_set():
            insert_and_verify_part(writer, readers, f"p{next(part_indexes)}")

    with advertise_through_faulty_link(peer) as link, ThreadPoolExecutor() as executor:
        peer.restart()
        wait_for_peers(readers, 3)
        clients = [executor.submit(run_load) for _ in range(3)]
        try:
            wait_until(lambda: sum_counter([peer], "sent_bytes") > PART_SIZE, "the peer serves")
            counter = "hedges" if fault == "slow" else "failures"
            initial_count = sum_counter(readers, counter)
            link.fault = fault
            if fault == "paused":
                peer.pause()
            if fault == "killed":
                peer.kill()
            wait_until(lambda: sum_counter(readers, counter) > initial_count, "the fault fires")
            insert_and_verify_part(writer, readers, "last")
        finally:
            is_finished.set()
        for client in clients:
            client.result()
    assert all(member.client.get_status().epoch == 1 for member in [writer, *readers])
