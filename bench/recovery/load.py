"""Runs `blobpool bench` against a fleet, in the background."""

import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from common.fleet import TABLE_COUNT, Fleet
from common.load_generator import run_load_generator
from common.measurement import Report

from harness import wait_until

# The clients retry each operation until it succeeds, so an outage leaves a backlog of 2.7 GB.
MIXED_LOAD = ("mixed",)
# The backlog would be 80 GB, so the clients give up.
FULL_LOAD = ("ingest", "--retry-timeout", "5s")


def summarize_load(result: Any) -> Report:
    for description in [*result["first_wrong_answers"], *result["first_failure_by_code"].items()]:
        print(description, file=sys.stderr)
    latencies = result["acknowledgement"]
    return {
        "acknowledged_count": result["acknowledged_count"],
        "wrong_answer_count": result["wrong_answer_count"],
        "verified_gb": result["verified_bytes"] / 1e9,
        "drain_seconds": result["elapsed_seconds"] - result["duration_seconds"],
        "convergence_seconds": result.get("convergence_seconds") or float("inf"),
        "shed_count": sum(counts["shed"] for counts in result["operations"].values()),
        **{f"retried_{code}": count for code, count in result["retries_by_code"].items()},
        **{f"failed_{code}": count for code, count in result["failures_by_code"].items()},
        **{
            f"{name}_{quantile}": latencies[name][quantile]
            for name in ("hot_table", "other_tables")
            for quantile in ("p50_ms", "p99_ms")
            if "hot_table" in latencies
        },
    }


@contextmanager
def run_load(fleet: Fleet, workload: Sequence[str]) -> Iterator[Report]:
    """The load runs for the duration of the block; its results are then in the yielded report."""
    arguments = [*workload, "--tables", str(TABLE_COUNT // len(fleet.writers))]
    report: Report = {}
    initial_bytes = fleet.sum_metric("written_bytes_total")
    with run_load_generator(arguments, fleet.writers, fleet.readers) as result:
        wait_until(lambda: fleet.sum_metric("written_bytes_total") > initial_bytes, "the load runs")
        yield report
    report |= summarize_load(result)
