"""A lease survives 6 s of latency, also while other members wait for its holder's batches."""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness import ReservedPort
from known_bugs import xfail_known_race
from raw_api import make_tar, send_request
from replication_support import FILES, commit_operations

MAX_INSERT_COUNT = 4


def does_lease_survive(start_cluster):
    cluster = start_cluster(lease_ttl="20s", gc_grace="10m")
    unused_port = ReservedPort()
    writer = cluster.start_member("writer", arguments=["--advertise", unused_port.address])
    target = cluster.start_member("target")
    writer.client.insert_part("events", "first", FILES)
    cluster.emulator.add_fault("stall", delay_seconds=6, access_key=writer.access_key)
    is_stopped = threading.Event()

    def run_relinks():
        relink = {"op": "relink", "source": "writer", "table": "events", "part": "first"}
        while not is_stopped.is_set():
            commit_operations(target, [relink])

    with ThreadPoolExecutor() as executor:
        relinks = executor.submit(run_relinks)
        try:
            for index in range(MAX_INSERT_COUNT):
                send_request(writer, "PUT", f"/v1/tables/events/parts/p{index}", make_tar(FILES))
                if lapse_count := writer.client.get_status().lease_lapse_count:
                    break
        finally:
            is_stopped.set()
            cluster.emulator.clear_faults()
        relinks.result()
    return lapse_count == 0


def test_slow_holder_keeps_its_lease_while_relinks_await_its_batches(start_cluster):
    xfail_known_race(
        "awaited_confirmation_lapses_slow_lease",
        lambda: does_lease_survive(start_cluster),
        max_attempt_count=4,
    )
