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

from harness import Cluster, Member

INSERT_RATE = 20_000
TABLE_COUNT = 1500


def fill_namespace(cluster: Cluster, ref_count: int) -> None:
    """Inserts real, tiny parts, so that the log and the checkpoint have their natural shape."""
    duration = ref_count // INSERT_RATE
    cluster.run_cli(
        *("bench", "burst", "--keep-parts", "--embedded-writer", "writer", *cluster.pool_arguments),
        *("--state-directory", str(cluster.directory / "bench")),
        *("--rate", str(INSERT_RATE), "--duration", f"{duration}s", "--tables", str(TABLE_COUNT)),
        *("--part-size", "100", "--file-count", "1", "--merge-share", "0", "--read-rate", "0"),
        timeout=4 * duration + 60,
    )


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
        fill_namespace(cluster, ref_count)
        writer = cluster.start_member("writer", arguments=["--no-gc"])
        cluster.emulator.request_admin("POST", "latency", json={"profile": "s3"})
        for _ in range(3):
            writer.terminate()
            measure_start(
                cluster, writer, "cold_load", lambda: writer.restart(empty_disk=True, wait=False)
            )
        follower = cluster.create_member("follower", follow=["writer"], arguments=["--no-gc"])
        measure_start(cluster, follower, "new_follower", follower.start)


if __name__ == "__main__":
    main()
