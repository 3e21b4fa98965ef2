"""Measures a fleet in which every member has many refs: starts, snapshots, listings, log bytes.

scripts/python bench/measure_cold_load.py [--ref-count 2700000] [--reader-count 20] [SCENARIO...]
"""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import psutil
from data_path.measurement import get_peak_memory_mib

from blobpool import TableInfo
from harness import Cluster, Member, make_environment, map_in_parallel, wait_until
from harness.process import BIN_DIRECTORY

Report = dict[str, Any]

WRITER_NAMES = [f"writer-{index}" for index in range(4)]
# A collector's round would count towards the requests and the memory of a member.
SERVE_ARGUMENTS = ["--no-gc"]
LOG_PREFIX = "pool/logs/"
PART_RATE = 6000
LISTING_COUNT = 8
IDLE_SECONDS = 1.0


def print_report(scenario: str, report: Report) -> None:
    print(json.dumps({"scenario": scenario, **report}), flush=True)


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return round(time.monotonic() - start_time, 3)


def get_resident_mib(member: Member) -> int:
    return int(psutil.Process(member.pid).memory_info().rss) >> 20


def fill_refs(cluster: Cluster, member_name: str, ref_count: int, table_count: int) -> None:
    command = [
        *(str(BIN_DIRECTORY / "fill-refs"), *cluster.pool_arguments, "--member", member_name),
        *("--ref-count", str(ref_count), "--table-count", str(table_count)),
    ]
    subprocess.run(command, env=make_environment(cluster.store.get_credentials()), check=True)


class LargeFleet:
    """Four writers that follow each other, and readers that follow all four."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.options = options
        map_in_parallel(self._fill_writer, WRITER_NAMES)
        cluster.emulator.request_admin("POST", "latency", json={"profile": "s3"})
        self.writers = [self._create_member(name) for name in WRITER_NAMES]
        self.readers = [
            self._create_member(f"reader-{index}") for index in range(options.reader_count)
        ]
        self.members = self.writers + self.readers
        self._measure_start(self.writers)
        print_report("new_follower", self._measure_start(self.readers[:1]))
        if self.readers[1:]:
            print_report("new_followers", self._measure_start(self.readers[1:]))

    def measure_ingest(self) -> None:
        prefixes = {"log": LOG_PREFIX, "node": f"{LOG_PREFIX}shared/", "head": "pool/heads/"}
        initial = {name: self._get_written_sizes(prefix) for name, prefix in prefixes.items()}
        initial_count = self.readers[0].client.get_status().part_count
        self.cluster.run_cli(
            *("bench", "small", "--json", "--keep-parts", "--rate", str(self.options.part_rate)),
            *("--duration", f"{self.options.duration}s", "--tables", str(self.options.table_count)),
            *("--part-size", "100", "--file-count", "1", "--merge-share", "0", "--read-rate", "0"),
            *(f"--writer={writer.url}" for writer in self.writers),
            timeout=self.options.duration + 240,
        )
        part_count = self.readers[0].client.get_status().part_count - initial_count
        report: Report = {"part_count": part_count, **self._describe_memory(self.readers)}
        for name, prefix in prefixes.items():
            final_sizes = self._get_written_sizes(prefix)
            report[f"{name}_bytes_per_part"] = {
                role: round((size - initial[name][role]) / part_count)
                for role, size in final_sizes.items()
            }
        print_report("ingest", report)

    def measure_restarts(self) -> None:
        for member in (self.readers[0], self.readers[-1], self.writers[0]):
            print_report("restart", self._measure_start([member]))
        print_report("restart_all", self._measure_start(self.members))

    def measure_snapshot(self) -> None:
        member = self.writers[0]
        part = self._get_first_part(member, "writer-0_0")
        client = member.make_client()
        report: Report = {}
        steps = {"create": ("PUT", ""), "restore": ("POST", "/restore"), "delete": ("DELETE", "")}
        for step, (method, suffix) in steps.items():
            request = urllib.request.Request(
                f"{member.url}/v1/snapshots/all{suffix}", method=method
            )
            with ThreadPoolExecutor(1) as executor:
                seconds = executor.submit(measure_seconds, partial(urllib.request.urlopen, request))
                delays = [0.0]
                while not seconds.done():
                    delays.append(measure_seconds(lambda: client.get_part("writer-0_0", part)))
            report[f"{step}_seconds"] = seconds.result()
            report[f"{step}_max_read_seconds"] = max(delays)
        print_report("snapshot", {**report, **self._describe_memory([member])})

    def measure_listings(self) -> None:
        member = self.readers[0]
        tables = member.client.list_tables()
        tables *= max(1, LISTING_COUNT // len(tables))

        def list_parts(table: TableInfo) -> None:
            part_count = -1  # For the document's own brace.
            with urllib.request.urlopen(f"{member.url}/v1/tables/{table.name}/parts") as reply:
                while chunk := reply.read(1 << 20):
                    part_count += chunk.count(b"{")
            if part_count != table.part_count:
                raise AssertionError(f"the listing of {table} has part_count={part_count}")

        seconds = measure_seconds(
            lambda: map_in_parallel(list_parts, tables, thread_count=LISTING_COUNT)
        )
        report = {"part_count": sum(table.part_count for table in tables), "seconds": seconds}
        print_report("listings", {**report, **self._describe_memory([member])})

    def _fill_writer(self, name: str) -> None:
        ref_count = self.options.ref_count // len(WRITER_NAMES)
        fill_refs(self.cluster, name, ref_count, self.options.table_count)

    def _create_member(self, name: str) -> Member:
        sources = [source for source in WRITER_NAMES if source != name]
        return self.cluster.create_member(name, follow=sources, arguments=SERVE_ARGUMENTS)

    def _get_traffic(self, prefix: str) -> Any:
        return self.cluster.emulator.get_statistics(prefix)

    def _get_written_sizes(self, prefix: str) -> dict[str, int]:
        traffic = self._get_traffic(prefix)["by_access_key"]
        return {
            role: sum(
                entry["bytes_received"] for name, entry in traffic.items() if name.startswith(role)
            )
            for role in ("writer", "reader")
        }

    @staticmethod
    def _get_first_part(member: Member, table: str) -> str:
        page = member.client.request_json("GET", f"/v1/tables/{table}/parts?limit=1")
        return str(page["parts"][0]["name"])

    @staticmethod
    def _describe_memory(members: Sequence[Member]) -> Report:
        return {
            "resident_mib": max(map(get_resident_mib, members)),
            "peak_mib": round(max(map(get_peak_memory_mib, members))),
        }

    def _measure_start(self, members: Sequence[Member]) -> Report:
        """Kills and starts `members`. Each time is that of the slowest, from the first start."""
        for member in members:
            member.kill()
        initial_count = count = self._get_traffic(LOG_PREFIX)["requests"]["GET"]
        start_time = time.monotonic()

        def start_member(member: Member) -> float:
            member.wait_until_live(timeout=300)
            self._get_first_part(member, f"writer-3_{self.options.table_count - 1}")
            return time.monotonic()

        for member in members:
            member.start()
        serving_time = loaded_time = max(map_in_parallel(start_member, members))

        def is_idle() -> bool:
            nonlocal count, loaded_time
            if count != (count := self._get_traffic(LOG_PREFIX)["requests"]["GET"]):
                loaded_time = time.monotonic()
            return time.monotonic() > loaded_time + IDLE_SECONDS

        wait_until(is_idle, "the members have stopped loading nodes", timeout=300)
        return {
            "ref_count": min(member.client.get_status().part_count for member in members),
            "serving_seconds": round(serving_time - start_time, 2),
            "loaded_seconds": round(loaded_time - start_time, 2),
            "gets_per_member": (count - initial_count) // len(members),
            **self._describe_memory(members),
        }


SCENARIOS = {
    "ingest": LargeFleet.measure_ingest,
    "restarts": LargeFleet.measure_restarts,
    "snapshot": LargeFleet.measure_snapshot,
    "listings": LargeFleet.measure_listings,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", choices=list(SCENARIOS))
    parser.add_argument("--ref-count", type=int, default=2_700_000)
    parser.add_argument("--table-count", type=int, default=375, help="of each writer")
    parser.add_argument("--reader-count", type=int, default=20)
    parser.add_argument("--part-rate", type=int, default=PART_RATE)
    parser.add_argument("--duration", type=int, default=60, help="of the ingest, in seconds")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), emulator_arguments=["--etag", "random"]) as cluster,
    ):
        fleet = LargeFleet(cluster, options)
        for name in options.scenarios or SCENARIOS:
            SCENARIOS[name](fleet)


if __name__ == "__main__":
    main()
