"""Starts a pool for a scenario, and runs `blobpool bench` against it."""

import json
import subprocess
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import BLOB_PREFIX, Cluster, Member, make_environment

Report = dict[str, Any]

WRITER_COUNT = 4
READER_COUNT = 20
SECONDS_PER_MONTH = 30 * 24 * 3600


@dataclass(frozen=True)
class RunSettings:
    directory: Path
    duration_seconds: float
    part_rate: float | None
    seed: int
    gc_grace: str
    generator_path: Path
    serve_arguments: Sequence[str]

    def create_cluster(self, *, is_sampled: bool = False) -> Cluster:
        """If `is_sampled`, the emulator verifies every blob but keeps only each one's end."""
        # MD5 ETags would make the emulator the bottleneck.
        arguments = ["--etag", "random", "--seed", str(self.seed)]
        if is_sampled:
            arguments += ["--sample-prefix", BLOB_PREFIX, "--sample-fraction", "0"]
        return Cluster(
            self.directory, latency="s3", gc_grace=self.gc_grace, emulator_arguments=arguments
        )


Scenario = Callable[[RunSettings], Report]


def run_generator(
    cluster: Cluster,
    settings: RunSettings,
    arguments: Sequence[str | Path],
    writers: Sequence[Member],
    readers: Sequence[Member],
) -> Report:
    """Returns the report of `blobpool bench`, and raises on a wrong answer."""
    command = [
        settings.generator_path,
        *("bench", *arguments, "--json", "--keep-parts", "--emulator", cluster.emulator.url),
        *("--duration", f"{settings.duration_seconds}s", "--seed", str(settings.seed)),
        *(("--rate", str(settings.part_rate)) if settings.part_rate is not None else ()),
        *(f"--writer={writer.url}" for writer in writers),
        *(f"--reader={reader.url}" for reader in readers),
    ]
    environment = make_environment(cluster.store.get_credentials())
    timeout = settings.duration_seconds + 120
    report: Report = json.loads(subprocess.check_output(command, env=environment, timeout=timeout))
    return report


def get_percentiles(summary: Report) -> list[float]:
    """Returns p50 and p99 in milliseconds."""
    return [round(summary["p50_ms"], 1), round(summary["p99_ms"], 1)]
