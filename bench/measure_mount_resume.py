"""Measures how long a restart of a member pauses its ClickHouse, and what the journal costs.

scripts/python bench/measure_mount_resume.py [--ref-counts 0 100000]
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common.fill_refs import fill_refs
from common.fleet import sum_metric
from common.reports import print_report, sum_cpu_seconds

from harness import Cluster, map_in_parallel
from harness.clickhouse_fleet import Fleet, Server

TABLES = [f"d.t{index}" for index in range(16)]
ROW_COUNTS = {"small": 100, "bulk": 1_000_000}


def insert_rows(server: Server, table: str, row_count: int) -> None:
    server.run_query(f"INSERT INTO {table} SELECT number, rand64() FROM numbers({row_count})")


def measure_cost(server: Server, row_count: int, seconds: float) -> dict[str, float]:
    def get_seconds() -> tuple[float, float]:
        journal_seconds = sum_metric(server.member, "mount_journal_seconds_total")
        return journal_seconds, sum_cpu_seconds([server.member])

    def run_client(table: str) -> None:
        while time.monotonic() < deadline:
            insert_rows(server, table, row_count)
        server.run_query(f"TRUNCATE TABLE {table}")

    deadline = time.monotonic() + seconds
    initial = get_seconds()
    map_in_parallel(run_client, TABLES if row_count == ROW_COUNTS["small"] else TABLES[:2])
    final = get_seconds()
    return {
        "journal_cpu_percent": round(100 * (final[0] - initial[0]) / (final[1] - initial[1]), 1),
        "journal_mib": round(sum_metric(server.member, "mount_journal_bytes") / 2**20, 1),
    }


def measure_pause(server: Server, stop_method: str) -> float:
    """Returns the time from the signal until an INSERT, sent after the exit, is acknowledged."""
    start_time = time.monotonic()
    getattr(server.member, stop_method)()
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(server.member.restart, keep_mount=True)
        insert_rows(server, TABLES[0], 1)
        seconds = time.monotonic() - start_time
        restart.result()
    return seconds


def run_scenario(ref_count: int, options: argparse.Namespace) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), emulator_arguments=["--etag", "random"]) as cluster,
        Fleet(cluster) as fleet,
    ):
        if ref_count > 0:
            fill_refs(cluster, "writer", ref_count, table_count=1000)
        cluster.emulator.request_admin("POST", "latency", json={"profile": "s3"})
        [server] = fleet.start_servers({"writer": []})
        for table_directory in server.mount_directory.iterdir():
            list(table_directory.iterdir())
        server.run_query("CREATE DATABASE d")
        for table in TABLES:
            server.run_query(f"CREATE TABLE {table} (id UInt64, value UInt64) ORDER BY id")
        report: dict[str, object] = {}
        for name, row_count in ROW_COUNTS.items():
            report[name] = measure_cost(server, row_count, options.duration)
        for stop_method in ("kill", "terminate"):
            pauses = [measure_pause(server, stop_method) for _ in range(options.restart_count)]
            report[stop_method] = {
                "median_seconds": statistics.median(pauses),
                "max_seconds": max(pauses),
            }
        print_report(f"{ref_count} refs", report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--ref-counts", type=int, nargs="+", default=[0, 100_000], help="parts outside ClickHouse"
    )
    parser.add_argument("--duration", type=float, default=10, help="of each load, in seconds")
    parser.add_argument("--restart-count", type=int, default=5)
    options = parser.parse_args()
    for ref_count in options.ref_counts:
        run_scenario(ref_count, options)


if __name__ == "__main__":
    main()
