"""A head write that lands after its lease, and renewals on an overloaded member."""

import contextlib
import itertools
import json
import random
import socket
import time
import uuid
from pathlib import Path
from typing import Any

from common.fleet import Scenario, repeat_in_background, start_fleet, sum_metric
from common.measurement import Report, get_peak_memory_mib

from blobpool import OutcomeUnknownError, TransientError
from harness import BUCKET, POOL_PREFIX, Cluster, Member, make_part_files
from recovery.load import MIXED_LOAD, run_load

HOLD_SECONDS = 22
OVERLOAD_SECONDS = 40
LARGE_FILE_SIZE = 256 << 20
CONNECTION_CAP = 128
HEAD_PREFIX = f"{POOL_PREFIX}/heads/"


def find_head_key(cluster: Cluster, member: Member) -> str:
    listing = cluster.run_cli("member", "ls", *cluster.pool_arguments, "--json").stdout
    (entry,) = (entry for entry in json.loads(listing)["members"] if entry["name"] == member.name)
    return f"{HEAD_PREFIX}{entry['namespace_id']}"


def fetch_etag(s3_client: Any, key: str) -> str:
    return str(s3_client.head_object(Bucket=BUCKET, Key=key)["ETag"])


def measure_held_write(directory: Path) -> Report:
    """Counts the parts of the held batch that any member shows, before or after the remount."""
    held_parts: set[str] = set()
    shown_parts: set[str] = set()
    with start_fleet(directory) as fleet, run_load(fleet, MIXED_LOAD) as report:
        writer, s3_client = fleet.writers[0], fleet.cluster.store.make_s3_client()
        head_key = find_head_key(fleet.cluster, writer)
        clients = {member: member.make_client(retry_timeout=0) for member in fleet.members}

        def insert_part() -> None:
            part = uuid.uuid4().hex
            try:
                clients[writer].insert_part("held", part, make_part_files(part, size=1000))
            except OutcomeUnknownError:
                held_parts.add(part)
            except TransientError:
                time.sleep(0.2)

        def list_parts() -> None:
            with contextlib.suppress(TransientError):
                parts = clients[random.choice(fleet.members)].list_parts("held")
                shown_parts.update(part.name for part in parts)

        with repeat_in_background(list_parts, 0.005):
            rule = {"operations": ["conditional_put"], "key_prefix": HEAD_PREFIX}
            with repeat_in_background(insert_part, 0.05, thread_count=16):
                time.sleep(2)
                # The rule outlasts the first held write, so that no remount can precede that write.
                with fleet.cluster.emulator.inject_fault(
                    "stall", delay_seconds=HOLD_SECONDS, access_key=writer.access_key, **rule
                ):
                    time.sleep(HOLD_SECONDS - 1)
                    held_etag = fetch_etag(s3_client, head_key)
                    if sum_metric(writer, "lease_lapses_total") == 0:
                        raise AssertionError("the lease outlasted the held write")
                    time.sleep(3)
                    if fetch_etag(s3_client, head_key) == held_etag or not held_parts:
                        raise AssertionError("no held write with a batch was applied")
                report |= fleet.measure_recovery()
            time.sleep(HOLD_SECONDS)
        report |= fleet.summarize_health()
    return report | {
        "held_part_count": len(held_parts),
        "visible_held_part_count": len(held_parts & shown_parts),
    }


def send_abandoned_request(member: Member) -> bool:
    """Begins a large read, receives a part of it, stalls and disconnects.

    Returns true if the member refused the request because of its connection cap.
    """
    offset = random.randrange(LARGE_FILE_SIZE)
    read = f"GET /v1/tables/large/parts/part/files/c0.bin HTTP/1.1\r\nRange: bytes={offset}-\r\n"
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", member.port.number), timeout=5) as connection,
    ):
        connection.sendall(f"{read}Host: {member.port.address}\r\n\r\n".encode())
        for _ in range(random.randrange(32)):
            data = connection.recv(1 << 20)
            if not data or b"max_connection_count" in data:
                return bool(data)
        time.sleep(random.expovariate(2))
    return False


def measure_renewals_under_overload(directory: Path) -> Report:
    """The member commits nothing, so each change of its head is a renewal, due every 3 s."""
    renewal_times: dict[str, float] = {}
    refusals: list[bool] = []
    with start_fleet(directory) as fleet, run_load(fleet, MIXED_LOAD) as report:
        cluster = fleet.cluster
        arguments = ["--memory-limit", "256MiB", "--cache-size", "0"]
        member = cluster.start_member(
            "overloaded", arguments=[*arguments, "--max-connections", str(CONNECTION_CAP)]
        )
        head_key = find_head_key(cluster, member)
        content = b"".join(random.randbytes(1 << 20) for _ in range(LARGE_FILE_SIZE >> 20))
        member.client.insert_part("large", "part", {"c0.bin": content})
        s3_client = cluster.store.make_s3_client()

        def poll_head() -> None:
            renewal_times.setdefault(fetch_etag(s3_client, head_key), time.monotonic())

        def send_request() -> None:
            refusals.append(send_abandoned_request(member))

        with (
            repeat_in_background(poll_head, 0.02, thread_count=2),
            repeat_in_background(send_request, 0.05, 2 * CONNECTION_CAP),
        ):
            time.sleep(OVERLOAD_SECONDS)
        times = [*sorted(renewal_times.values()), time.monotonic()]
        report |= {
            "longest_renewal_gap_seconds": max(b - a for a, b in itertools.pairwise(times)),
            "request_count": len(refusals),
            "connection_refusal_count": sum(refusals),
            "lapse_count": sum_metric(member, "lease_lapses_total"),
            "read_mb_per_second": sum_metric(member, "store_received_bytes_total")
            / OVERLOAD_SECONDS
            / 1e6,
            "peak_memory_mib": get_peak_memory_mib(member),
        }
    return report


SCENARIOS: dict[str, Scenario] = {
    "held_head_write": measure_held_write,
    "renewals_under_overload": measure_renewals_under_overload,
}
