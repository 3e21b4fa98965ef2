"""Measures the collector on a generated pool, with 23 live members and the `s3` latency profile.

The pool is in the emulator's compact form: manifests, heads, logs and the index are real, and the
other blobs have only a key and a size. Twenty readers have a ref to every part. Each phase prints
one JSON line. 100 million blobs need about 60 GB of memory.
"""

import argparse
import json
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psutil
from data_path.measurement import get_peak_memory_mib

from harness import (
    BIN_DIRECTORY,
    BUCKET,
    POOL_PREFIX,
    SECRET_KEY,
    Cluster,
    Member,
    restart_members,
    wait_until,
)

TARGET_MERGE_RATE = 120_000 / 3600
TARGET_GRACE_SECONDS = 300
WRITER_COUNT = 3
TIMEOUT = 3600


def print_report(phase: str, **figures: object) -> None:
    print(json.dumps({"phase": phase, **figures}), flush=True)


def get_memory_mib(member: Member) -> int:
    return int(psutil.Process(member.pid).memory_info().rss) >> 20


class Benchmark:
    """The leader is writer-0. With a leader change, a spare member leads first, and is killed."""

    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        names = [f"writer-{index}" for index in range(WRITER_COUNT)]
        self.writers = [
            cluster.create_member(name, arguments=["--no-gc"] if name != "writer-0" else [])
            for name in names
        ]
        self.readers = [
            cluster.create_member(f"reader-{i}", follow=["loader", *names], arguments=["--no-gc"])
            for i in range(arguments.readers)
        ]
        self.leader = self.writers[0]

    def get_status(self) -> Any:
        return self.writers[-1].client.request_json("GET", "/v1/gc")

    def wait_for_round(self, after_generation: int) -> Any:
        def find_round() -> Any:
            rounds = self.get_status()["rounds"]
            return next((entry for entry in rounds if entry["generation"] > after_generation), None)

        report = wait_until(find_round, "a round ends", timeout=TIMEOUT, interval=0.5)
        if report["error"]:
            raise RuntimeError(report["error"])
        return report

    def count_requests(self, name: str) -> int:
        counts = self.cluster.emulator.get_statistics()["by_access_key"].get(name, {})
        return int(sum(counts.get("requests", {}).values()))

    def count_collector_requests(self) -> int:
        """Subtracts the requests of a writer that has the same load, but does not collect."""
        spare_count = self.count_requests("spare")
        return spare_count + self.count_requests("writer-0") - self.count_requests("writer-1")

    @contextmanager
    def run_inserts(self, phase: str) -> Iterator[None]:
        """Inserts, merges and reads real 44 KB parts during the block."""
        command: list[str | Path] = [BIN_DIRECTORY / "blobpool", "bench", "small", "--json"]
        command += ["--duration", "1h", "--rate", str(self.arguments.insert_rate), "--keep-parts"]
        command += [word for member in self.writers for word in ("--writer", member.url)]
        command += [word for member in self.readers for word in ("--reader", member.url)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield
            finally:
                process.terminate()
            report = json.loads(process.communicate()[0])
        print_report(
            f"inserts {phase}",
            **report["acknowledgement"]["all"],
            failures=report["failures_by_code"],
            wrong_answer_count=report["wrong_answer_count"],
        )

    def start_members(self) -> None:
        self.cluster.run_cli("gc", "pause", *self.cluster.pool_arguments)
        restart_members(self.writers + self.readers)
        with self.run_inserts("without the collector"):
            time.sleep(self.arguments.baseline_seconds)

    def lead_with_spare_until_halfway(self) -> None:
        def is_halfway() -> bool:
            status = spare.client.request_json("GET", "/v1/gc")
            progress = status["progress"]
            is_reading = progress["phase"] == "reading manifests"
            return bool(status["rounds"]) or (
                is_reading and 2 * progress["done_count"] >= progress["total_count"]
            )

        self.leader.pause()
        self.cluster.run_cli("gc", "resume", *self.cluster.pool_arguments)
        spare = self.cluster.start_member("spare")
        wait_until(lambda: spare.client.get_status().is_gc_leader, "the spare leads")
        self.leader.resume()
        wait_until(is_halfway, "half of the manifests are read", timeout=TIMEOUT, interval=0.5)
        print_report("leader killed", peak_memory_mib=get_peak_memory_mib(spare))
        spare.kill()

    def measure_full_round(self) -> None:
        request_count = self.count_collector_requests()
        start_time = time.monotonic()
        phase_start_times: dict[str, int] = {}

        def has_ended() -> bool:
            status = self.leader.client.request_json("GET", "/v1/gc")
            phase_start_times.setdefault(
                status["progress"]["phase"], round(time.monotonic() - start_time)
            )
            return bool(status["rounds"])

        if self.arguments.kill_leader:
            self.lead_with_spare_until_halfway()
        else:
            self.cluster.run_cli("gc", "resume", *self.cluster.pool_arguments)
        with self.run_inserts("during the full round"):
            wait_until(has_ended, "the full round ends", timeout=TIMEOUT, interval=0.5)
            report = self.wait_for_round(0)
            print_report(
                "full round",
                **report,
                phase_start_seconds=phase_start_times,
                indexed_blob_count=self.get_status()["indexed_blob_count"],
                request_count=self.count_collector_requests() - request_count,
                peak_memory_mib=get_peak_memory_mib(self.leader),
            )

    def measure_backlog(self) -> None:
        """The backlog is that of the full round; churn and further rounds continue meanwhile."""
        start_time = time.monotonic()
        first_round = self.get_status()["rounds"][0]

        def is_drained() -> bool:
            report = self.get_status()["rounds"][0]
            return bool(report["deleted_blob_count"] == report["dead_blob_count"])

        wait_until(is_drained, "the backlog drains", timeout=TIMEOUT, interval=0.2)
        seconds = time.monotonic() - start_time
        blob_count = first_round["dead_blob_count"] - first_round["deleted_blob_count"]
        print_report("backlog", blob_count=blob_count, keys_per_second=round(blob_count / seconds))

    def measure_incremental_rounds(self) -> None:
        """Each generation gets five minutes of the target churn, however long it lasts."""
        self.cluster.store.send_signal(signal.SIGUSR1)
        report = self.wait_for_round(self.get_status()["rounds"][-1]["generation"])
        rounds = []
        for _ in range(self.arguments.rounds):
            request_count = self.count_collector_requests()
            report = self.wait_for_round(report["generation"])
            rounds.append(
                report | {"request_count": self.count_collector_requests() - request_count}
            )
        keys = ("duration_seconds", "request_count", "read_manifest_count", "dead_blob_count")
        print_report(
            "incremental rounds",
            median_seconds=statistics.median(entry["duration_seconds"] for entry in rounds),
            **{key: [entry[key] for entry in rounds] for key in keys},
        )

    def check_fleet(self) -> None:
        statuses = [member.client.get_status() for member in self.writers + self.readers]
        log_lines = self.cluster.store.read_log().splitlines()
        print_report(
            "fleet",
            lease_lapse_count=sum(status.lease_lapse_count for status in statuses),
            leader_peak_memory_mib=get_peak_memory_mib(self.leader),
            writer_memory_mib=get_memory_mib(self.writers[-1]),
            **json.loads(next(line for line in reversed(log_lines) if "garbage_age" in line)),
        )
        if self.arguments.fsck:
            start_time = time.monotonic()
            fsck = self.cluster.run_cli(
                "fsck", "--json", *self.cluster.pool_arguments, timeout=TIMEOUT
            )
            seconds = round(time.monotonic() - start_time)
            print_report("fsck", seconds=seconds, **json.loads(fsck.stdout))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blobs", type=float, default=1e6, help="reachable blobs, such as 1e8")
    parser.add_argument("--orphan-share", type=float, default=0.05)
    parser.add_argument("--readers", type=int, default=20)
    parser.add_argument("--grace-seconds", type=float, default=30)
    parser.add_argument("--rounds", type=int, default=5, help="incremental rounds to measure")
    parser.add_argument("--insert-rate", type=float, default=100, help="real parts per second")
    parser.add_argument("--baseline-seconds", type=float, default=30)
    parser.add_argument("--kill-leader", action="store_true", help="halfway through the full round")
    parser.add_argument("--fsck", action="store_true", help="check the pool at the end")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), initialize=False)
        # A generation lasts a grace window plus the time for the members to reach it.
        acceleration = max(1, TARGET_GRACE_SECONDS / (arguments.grace_seconds + 5))
        options = {
            "listen": cluster.store.port.address,
            "secret-key": SECRET_KEY,
            "bucket": BUCKET,
            "prefix": POOL_PREFIX,
            "blob-count": int(arguments.blobs),
            "orphan-count": int(arguments.blobs * arguments.orphan_share),
            "reader-count": arguments.readers,
            "grace-seconds": arguments.grace_seconds,
            "merge-rate": TARGET_MERGE_RATE,
            "accelerated-merge-rate": TARGET_MERGE_RATE * acceleration,
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        cluster.store.command = [BIN_DIRECTORY / "compact-pool", *flags]
        with cluster:
            wait_until(lambda: "garbage_age" in cluster.store.read_log(), "generation", timeout=600)
            benchmark = Benchmark(cluster, arguments)
            benchmark.start_members()
            benchmark.measure_full_round()
            with benchmark.run_inserts("during deletes and incremental rounds"):
                benchmark.measure_backlog()
                benchmark.measure_incremental_rounds()
            benchmark.check_fleet()


if __name__ == "__main__":
    main()
