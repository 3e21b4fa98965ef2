"""Measures how a member loads a large namespace, and how a new follower relinks all of it.

scripts/python bench/measure_cold_load.py [--ref-count 2700000]
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil
from data_path.measurement import get_peak_memory_mib

from harness import Cluster, Member, map_in_parallel

WRITER_NAMES = [f"writer-{index}" for index in range(4)]
INSERT_RATE_PER_WRITER = 4500
TABLE_COUNT_PER_WRITER = 375


def insert_parts(cluster: Cluster, ref_count: int) -> None:
    """Inserts real, tiny parts, so that logs and checkpoints have their natural shape."""
    duration = 1 + ref_count // (INSERT_RATE_PER_WRITER * len(WRITER_NAMES))

    def run_writer(name: str) -> None:
        cluster.run_cli(
            *("bench", "small", "--keep-parts", "--embedded-writer", name, *cluster.pool_arguments),
            *("--state-directory", cluster.directory / name, "--duration", f"{duration}s"),
            *("--rate", str(INSERT_RATE_PER_WRITER), "--tables", str(TABLE_COUNT_PER_WRITER)),
            *("--part-size", "100", "--file-count", "1", "--merge-share", "0", "--read-rate", "0"),
            timeout=4 * duration + 60,
        )

    map_in_parallel(run_writer, WRITER_NAMES)


def count_requests(cluster: Cluster, member: Member) -> int:
    statistics = cluster.emulator.get_statistics()["by_access_key"].get(member.access_key)
    return sum(statistics["requests"].values()) if statistics else 0


def measure_start(cluster: Cluster, member: Member, label: str, start: Callable[[], None]) -> None:
    """Prints one JSON line about the time from `start` until `member` is live."""
    initial_request_count = count_requests(cluster, member)
    start_time = time.monotonic()
    start()
    status = member.wait_until_live(timeout=300)
    seconds = time.monotonic() - start_time
    request_count = count_requests(cluster, member) - initial_request_count
    resident_bytes = psutil.Process(member.pid).memory_info().rss
    report = {
        "scenario": label,
        "ref_count": status.part_count,
        "seconds": round(seconds, 2),
        "request_count": request_count,
        "resident_bytes_per_ref": round(resident_bytes / status.part_count),
        "peak_memory_mib": round(get_peak_memory_mib(member)),
        "lease_lapse_count": status.lease_lapse_count,
    }
    print(json.dumps(report), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ref-count", type=int, default=2_700_000)
    ref_count = parser.parse_args().ref_count
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        # A collector's round would count towards the requests and the memory of the load.
        reader = cluster.start_member("reader", follow=WRITER_NAMES, arguments=["--no-gc"])
        # An overloaded generator sheds inserts.
        while (missing_count := ref_count - reader.wait_until_live().part_count) > 0:
            insert_parts(cluster, missing_count)
        cluster.emulator.request_admin("POST", "latency", json={"profile": "s3"})
        for _ in range(3):
            reader.terminate()
            measure_start(
                cluster, reader, "cold_load", lambda: reader.restart(empty_disk=True, wait=False)
            )
        follower = cluster.create_member("new-reader", follow=WRITER_NAMES, arguments=["--no-gc"])
        measure_start(cluster, follower, "new_follower", follower.start)


if __name__ == "__main__":
    main()
