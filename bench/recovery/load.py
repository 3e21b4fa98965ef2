"""Runs `blobpool bench` against a fleet, in the background."""

import json
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from data_path.measurement import Report

from harness import BIN_DIRECTORY, BLOB_PREFIX, bind_to_parent, make_environment, wait_until
from recovery.fleet import TABLE_COUNT, Fleet

# The clients retry each operation until it succeeds, so an outage leaves a backlog of 2.7 GB.
MIXED_LOAD = ("mixed",)
# The backlog would be 80 GB, so the clients give up. The emulator keeps only the end of most large
# blobs, so only small parts are read back.
FULL_LOAD = ("ingest", "--retry-timeout", "5s", "--max-read-part-size", "100KB")
FULL_LOAD_EMULATOR_ARGUMENTS = (
    *("--sample-prefix", BLOB_PREFIX),
    *("--sample-fraction", "0"),
    *("--sample-tail-size", "2MiB"),
)


def summarize_load(result: Any) -> Report:
    for description in [*result["first_wrong_answers"], *result["first_failure_by_code"].items()]:
        print(description, file=sys.stderr)
    latencies = result["acknowledgement"]
    return {
        "acknowledged_count": result["acknowledged_count"],
        "wrong_answer_count": result["wrong_answer_count"],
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
    command = [
        *(str(BIN_DIRECTORY / "blobpool"), "bench", *workload, "--json", "--keep-parts"),
        *("--duration", "1h", "--tables", str(TABLE_COUNT // len(fleet.writers))),
        *(f"--writer={member.url}" for member in fleet.writers),
        *(f"--reader={member.url}" for member in fleet.readers),
    ]
    report: Report = {}
    initial_bytes = fleet.sum_metric("written_bytes_total")
    with subprocess.Popen(
        bind_to_parent(command), env=make_environment({}), stdout=subprocess.PIPE
    ) as process:
        try:
            wait_until(
                lambda: fleet.sum_metric("written_bytes_total") > initial_bytes, "the load runs"
            )
            yield report
            process.send_signal(signal.SIGINT)
            report |= summarize_load(json.loads(process.communicate()[0]))
        finally:
            process.kill()
