"""A reader's CPU, memory and recovery at the part rate of 2 GB/s, with merges and TTL drops.

The parts are wide but small, so that one machine can write them. The reader has cores of its own.
"""

import argparse
import os
import tempfile
import time
from contextlib import AbstractContextManager
from pathlib import Path

import psutil
from common.fleet import sum_metric
from common.measurement import Report
from common.reports import ProcessGroups, measure_cores, print_report
from database.arrivals import Operation, Sample, run_arrivals, summarize_samples
from database.phases import measure_steady_state
from database.storage_variants import suspend_latency
from database.sustained_load import SustainedLoad

from harness import Cluster
from harness.clickhouse_fleet import Fleet, Server

INSERT_SIZE = 100_000
RATES = {"insert": 33, "query": 2.5, "lag": 0.2}
TTL_SECONDS = 60
# Tables have Zipf popularity within each of these equal shares.
SHARE_COUNT = 32
WRITER_NAMES = ["writer-0", "writer-1", "writer-2", "writer-3"]
WIDE_PARTS = """<clickhouse><merge_tree>
  <min_bytes_for_wide_part>0</min_bytes_for_wide_part>
</merge_tree></clickhouse>"""


def start_server(server: Server, cores: list[int]) -> Server:
    """This thread, and the threads that it starts later, stay on `cores` too."""
    os.sched_setaffinity(0, cores)
    server.write_configuration("parts", WIDE_PARTS)
    server.restart_with_member()
    return server


def measure_recovery(reader: Server, samples: list[Sample], seconds: float) -> Report:
    """`ready_s` is the time of the last failed readiness check within `seconds`."""
    start_time = unready_time = time.monotonic()
    while time.monotonic() < start_time + seconds:
        if not reader.member.is_ready("read"):
            unready_time = time.monotonic()
        time.sleep(0.1)
    new_samples = [sample for sample in samples if sample.start_time > start_time]
    return {"ready_s": unready_time - start_time} | summarize_samples(new_samples)


def run_phases(fleet: Fleet, options: argparse.Namespace, reader_cores: list[int]) -> None:
    emulator, other_cores = fleet.cluster.emulator, sorted(os.sched_getaffinity(0))
    arguments = ["--memory-limit", options.memory_limit, "--cache-size", "1GiB"]
    reader = fleet.create_server("reader", follow=WRITER_NAMES, arguments=arguments)
    start_server(reader, reader_cores)
    writers = [start_server(fleet.create_server(name), other_cores) for name in WRITER_NAMES]
    shares = writers * (SHARE_COUNT // len(writers))
    load = SustainedLoad(shares, [reader], options.tables, 10, TTL_SECONDS, INSERT_SIZE)
    with suspend_latency(emulator):
        load.create_tables()
    groups: ProcessGroups = {"clickhouse": [reader], "member": [reader.member]}
    operations: dict[str, Operation] = {
        "insert": load.insert_part,
        "query": load.query_recent_rows,
        "lag": load.measure_lag,
    }
    faults: dict[str, AbstractContextManager[None]] = {
        "storm": emulator.inject_fault("throttle", probability=0.8),
        "outage": emulator.inject_fault("throttle", probability=1),
        "partition": emulator.inject_fault("throttle", access_key=reader.member.access_key),
    }
    samples: list[Sample] = []

    def print_phase(name: str, report: Report) -> None:
        for group, [process] in groups.items():
            memory = psutil.Process(process.pid).memory_info()
            report[f"{group}_mib"] = (memory.rss - memory.shared) / 2**20
        report["lapse_count"] = sum_metric(reader.member, "lease_lapses_total")
        print_report(name, report)

    with run_arrivals(operations, RATES, samples):
        for _ in range(options.intervals):
            print_phase(
                "steady", measure_cores(groups, lambda: measure_steady_state(samples, emulator, 30))
            )
        for name in options.fault or faults:
            with faults[name]:
                time.sleep(40)
            print_phase(name, measure_cores(groups, lambda: measure_recovery(reader, samples, 40)))
    load.verify_recent_inserts()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--fault", choices=["storm", "outage", "partition"], action="append", help="default: all"
    )
    parser.add_argument("--tables", type=int, default=1024)
    parser.add_argument("--reader-cores", type=int, default=2)
    parser.add_argument("--memory-limit", default="4GiB", help="of the reader's member")
    parser.add_argument("--intervals", type=int, default=3, help="of 30 s, before the faults")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[options.reader_cores :])
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), latency="s3", gc_grace="5s") as cluster,
        Fleet(cluster) as fleet,
    ):
        run_phases(fleet, options, cores[: options.reader_cores])


if __name__ == "__main__":
    main()
