"""A follower confirms the last batch of a dead holder, and does not disturb a running one."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from blobpool import TransientError
from harness import ReservedPort, wait_until
from pool_objects import get_head_key, get_member_info

FILES = {"data": b"content"}


def test_restarted_follower_is_live_before_the_lease_of_its_dead_source_ends(start_cluster):
    cluster = start_cluster(lease_ttl="30s", gc_grace="600s")
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    follower = cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")
    # This commit renews the lease, so the next head write is the next insert's prepare write.
    writer.client.insert_part("events", "first", FILES)
    cluster.emulator.add_fault("throttle", key_prefix=head_key, duration_seconds=7)
    writer.client.insert_part("events", "second", FILES)
    writer.kill()
    follower.restart()

    writer_state = get_member_info(cluster, "writer")["state"]
    assert writer_state == "live"


def test_polling_follower_keeps_busy_writers_lease_when_latency_rises(start_cluster):
    cluster = start_cluster(lease_ttl="20s", gc_grace="600s", latency="s3")
    stop_event = threading.Event()
    with contextlib.closing(ReservedPort()) as closed_port, ThreadPoolExecutor() as executor:
        writer = cluster.start_member("writer", arguments=["--advertise", closed_port.address])
        follower = cluster.start_member("follower", follow=["writer"])

        def insert_parts(table):
            client = writer.make_client(retry_timeout=0)
            part_indexes = itertools.count()
            while not stop_event.wait(0.01):
                with contextlib.suppress(TransientError):
                    client.insert_part(table, f"part_{next(part_indexes)}", FILES)

        def get_lapse_count():
            return writer.client.get_status().lease_lapse_count

        futures = [executor.submit(insert_parts, f"table_{index}") for index in range(3)]
        try:
            wait_until(follower.client.list_tables, "the follower lists a table")
            cluster.emulator.add_fault("stall", delay_seconds=5.5, access_key=writer.access_key)
            fault_end_time = time.monotonic() + 30
            while time.monotonic() < fault_end_time and get_lapse_count() == 0:
                time.sleep(0.5)
        finally:
            stop_event.set()
            cluster.emulator.clear_faults()
        for future in futures:
            future.result()
        lapse_count = get_lapse_count()
    assert lapse_count == 0
