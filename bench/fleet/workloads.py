"""Scenarios that drive the HTTP API or the C++ API with `blobpool bench`."""

import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from functools import partial
from statistics import fmean

from common.fleet import fetch_metrics, sum_samples
from common.measurement import get_peak_memory_mib
from common.reports import sum_cpu_seconds

from fleet.generator import (
    READER_COUNT,
    SECONDS_PER_MONTH,
    WRITER_COUNT,
    Report,
    RunSettings,
    Scenario,
    get_percentiles,
    run_generator,
)
from harness import BLOB_PREFIX, Cluster, Member

# The first parts are still in flight during these seconds.
_RAMP_SECONDS = 3
# A sampling emulator keeps only small blobs whole.
_SAMPLED_READS = ("--max-read-part-size", "100KB")


def _read_totals(cluster: Cluster, writers: Sequence[Member], readers: Sequence[Member]) -> Report:
    by_access_key = cluster.emulator.get_statistics()["by_access_key"]

    def get_mean_request_count(members: Sequence[Member]) -> float:
        return fmean(sum(by_access_key[member.name]["requests"].values()) for member in members)

    blob_statistics = cluster.emulator.get_statistics(BLOB_PREFIX)
    return {
        "writer_cores": sum_cpu_seconds(writers),
        "reader_cores": sum_cpu_seconds(readers),
        "emulator_cores": sum_cpu_seconds([cluster.emulator]),
        "generator_cores": sum(os.times()[2:4]),
        "requests_per_writer": get_mean_request_count(writers),
        "requests_per_reader": get_mean_request_count(readers),
        "data_puts": blob_statistics["requests"]["PUT"],
        "data_gets": blob_statistics["requests"]["GET"],
        "batch_deletes": blob_statistics["requests"]["DELETE"],
    }


def _summarize_report(report: Report) -> Report:
    window = slice(_RAMP_SECONDS, int(report["duration_seconds"]))
    return {
        "gb_per_second": fmean(report["acknowledged_bytes_by_second"][window]) / 1e9,
        "parts_per_second": fmean(report["acknowledged_count_by_second"][window]),
        "usd_per_month": report["store"]["cost_usd"]
        / report["duration_seconds"]
        * SECONDS_PER_MONTH,
        "insert_ms": {
            size: get_percentiles(summary)
            for size, summary in report["acknowledgement"].items()
            if size != "all"
        },
        "lag_ms": get_percentiles(report["replica_lag"]),
        "durable_ms": get_percentiles(report["replica_durability_lag"]),
        "read_ms": get_percentiles(report["read"]),
        "failure_count": sum(report["failures_by_code"].values()),
        "incomplete": {
            f"{kind}_{outcome}": counts[outcome]
            for kind, counts in report["operations"].items()
            for outcome in ("failed", "shed")
            if counts[outcome]
        },
        "retry_count": sum(report["retries_by_code"].values()),
        "details": report,
    }


def measure_workload(
    arguments: Sequence[str],
    settings: RunSettings,
    *,
    writer_count: int = WRITER_COUNT,
    reader_count: int = READER_COUNT,
    is_sampled: bool = False,
    part_rate: float | None = None,
) -> Report:
    settings = replace(settings, part_rate=settings.part_rate or part_rate)
    with settings.create_cluster(is_sampled=is_sampled) as cluster:
        writers, readers = cluster.start_fleet(
            writer_count, reader_count, arguments=settings.serve_arguments
        )
        initial_totals = _read_totals(cluster, writers, readers)
        arguments = [*arguments, *(_SAMPLED_READS if is_sampled else ())]
        report = run_generator(cluster, settings, arguments, writers, readers)
        rates = {
            name: (total - initial_totals[name]) / report["elapsed_seconds"]
            for name, total in _read_totals(cluster, writers, readers).items()
        }
        statuses = [member.client.get_status() for member in cluster.members]
        return _summarize_report(report) | {
            "per_second": {name: round(rate, 2) for name, rate in rates.items()},
            "lapse_count": sum(status.lease_lapse_count for status in statuses),
            "writer_mib": round(max(map(get_peak_memory_mib, writers))),
            "reader_mib": round(max(map(get_peak_memory_mib, readers))),
        }


def measure_witness_failure(settings: RunSettings, *, has_faults: bool) -> Report:
    """One of a writer's two witnesses is alternately paused and killed, for 2 s in every 4 s."""
    settings = replace(settings, part_rate=settings.part_rate or 500)
    with settings.create_cluster(is_sampled=False) as cluster, ThreadPoolExecutor() as executor:
        [writer], [reader, witness] = cluster.start_fleet(1, 2, arguments=settings.serve_arguments)
        writer.wait_for_witnesses(2)
        result = executor.submit(run_generator, cluster, settings, ["small"], [writer], [reader])
        fault_count = 0
        while has_faults and wait([result], timeout=2).not_done:
            fail, recover = [(witness.pause, witness.resume), (witness.kill, witness.start)][
                fault_count % 2
            ]
            fail()
            time.sleep(2)
            recover()
            fault_count += 1
        return _summarize_report(result.result()) | {
            "fault_count": fault_count,
            "delayed_commit_count": sum_samples(fetch_metrics(writer), "witness_failures_total"),
        }


def measure_interface(
    size: str, part_rate: float, is_embedded: bool, settings: RunSettings
) -> Report:
    """One writer gets parts of one size, through the C++ API if `is_embedded`."""
    settings = replace(settings, part_rate=settings.part_rate or part_rate)
    arguments = ["small", "--part-size", size, "--merge-share", "0", "--read-rate", "0"]
    with settings.create_cluster(is_sampled=True) as cluster:
        if is_embedded:
            arguments += ["--embedded-writer", "writer", *cluster.pool_arguments]
            arguments += ["--state-directory", str(settings.directory)]
        writers = [] if is_embedded else [cluster.start_member("writer")]
        report = run_generator(cluster, settings, arguments, writers, [])
    return {"insert_ms": get_percentiles(report["acknowledgement"]["all"]), "details": report}


SCENARIOS: dict[str, Scenario] = {
    "mixed": partial(measure_workload, ["mixed"]),
    "small": partial(measure_workload, ["small"]),
    "ingest": partial(measure_workload, ["ingest"], is_sampled=True),
    # Parts of every size are read back.
    "ingest-unsampled": partial(measure_workload, ["ingest"]),
    # Offers 6 GB/s.
    "ceiling": partial(
        measure_workload, ["ingest", "--threads", "8"], is_sampled=True, part_rate=100
    ),
    "many-small": partial(measure_workload, ["small", "--threads", "8"], part_rate=10_000),
    # 1,000 tables in all.
    "many-inserts": partial(
        measure_workload, ["small", "--threads", "4", "--tables", "250"], part_rate=2000
    ),
    "burst": partial(measure_workload, ["burst", "--threads", "8"], part_rate=10_000),
    "one-writer": partial(
        measure_workload,
        ["small", "--threads", "8", "--connections", "6000"],
        writer_count=1,
        part_rate=10_000,
    ),
    # The other tables get 1,000 parts/s, as in `one-writer --rate 1000`.
    "hot-table": partial(
        measure_workload,
        ["burst", "--threads", "8", "--hot-table-share", "0.95"],
        writer_count=1,
        part_rate=20_000,
    ),
    "witnesses": partial(measure_witness_failure, has_faults=False),
    "failing-witness": partial(measure_witness_failure, has_faults=True),
    "240-members": partial(measure_workload, ["mixed"], reader_count=240 - WRITER_COUNT),
    "cpp-44kb": partial(measure_interface, "44KB", 8, True),
    "http-44kb": partial(measure_interface, "44KB", 8, False),
    "http-2mb": partial(measure_interface, "2MB", 8, False),
    "cpp-60mb": partial(measure_interface, "60MB", 8, True),
    "http-60mb": partial(measure_interface, "60MB", 8, False),
}
