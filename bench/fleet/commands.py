"""Scenarios that start one process for each part: `blobpool insert`, and s5cmd for comparison."""

import os
import random
import subprocess
import time
from collections import defaultdict
from dataclasses import replace
from functools import partial
from pathlib import Path

from common.measurement import run_open_loop, summarize_latencies
from common.synthetic import MIB

from fleet.generator import SECONDS_PER_MONTH, Report, RunSettings, Scenario, run_generator
from harness import BLOB_PREFIX, BUCKET, Cluster, make_environment

_METADATA_FILE_SIZE = 256
_MAX_COMPACT_FILE_COUNT = 10


def _write_part(directory: Path, size: int, file_count: int) -> Path:
    """Writes sparse files in which each MiB begins with random bytes, and loads the page cache."""
    directory.mkdir(parents=True)
    column_count = 1 if file_count <= _MAX_COMPACT_FILE_COUNT else file_count // 3
    for index in range(file_count):
        file_size = size // column_count if index < column_count else _METADATA_FILE_SIZE
        with (directory / f"c{index}").open("w+b") as file:
            for offset in range(0, file_size, MIB):
                os.pwrite(file.fileno(), os.urandom(16), offset)
            file.truncate(file_size)
            file.read()
    return directory


def _get_percentiles(latencies: list[float]) -> list[float]:
    return [round(value, 1) for value in summarize_latencies(latencies).values()]


def measure_insert_command(size: int, part_rate: float, settings: RunSettings) -> Report:
    part_rate = settings.part_rate or part_rate
    part_count = round(part_rate * settings.duration_seconds)
    parts = [
        _write_part(settings.directory / "parts" / str(index), size, _MAX_COMPACT_FILE_COUNT)
        for index in range(part_count)
    ]
    with settings.create_cluster(is_sampled=True) as cluster:
        writer = cluster.start_member("writer")

        def insert_part(index: int) -> None:
            cluster.run_cli("insert", "table", str(index), parts[index], "--server", writer.url)

        latencies = run_open_loop(insert_part, part_count, part_rate)
        if len(writer.client.list_parts("table")) != part_count:
            raise AssertionError(f"the table lacks some of part_count={part_count} parts")
    return {"insert_ms": _get_percentiles(latencies)}


def _get_workload(cluster: Cluster, settings: RunSettings, name: str) -> Report:
    """Returns the definition of a workload of `blobpool bench`."""
    writer = cluster.start_member("writer")
    report = run_generator(cluster, replace(settings, duration_seconds=0), [name], [writer], [])
    writer.terminate()
    workload: Report = report["workload"]
    return workload


def measure_s5cmd(workload_name: str, settings: RunSettings) -> Report:
    """Uploads a workload's parts with one PUT for each file, and writes no metadata."""
    with settings.create_cluster(is_sampled=True) as cluster:
        workload = _get_workload(cluster, settings, workload_name)
        part_rate = settings.part_rate or workload["part_rate"]
        part_count = round(part_rate * settings.duration_seconds)
        for shape in workload["shapes"]:
            _write_part(settings.directory / str(shape["size"]), shape["size"], shape["file_count"])
        cycle = [shape["size"] for shape in workload["shapes"] for _ in range(shape["weight"])]
        generator = random.Random(settings.seed)
        sizes: list[int] = []
        while len(sizes) < part_count:
            sizes += generator.sample(cycle, len(cycle))
        environment = make_environment(cluster.store.get_credentials())

        def upload_part(index: int) -> None:
            command = ["s5cmd", "--endpoint-url", cluster.store.url, "--log", "error", "cp"]
            source = f"{settings.directory}/{sizes[index]}/*"
            target = f"s3://{BUCKET}/{BLOB_PREFIX}{index}/"
            subprocess.run([*command, source, target], env=environment, check=True)

        start_time = time.monotonic()
        latencies = run_open_loop(upload_part, part_count, part_rate)
        elapsed_seconds = time.monotonic() - start_time
        statistics = cluster.emulator.get_statistics(BLOB_PREFIX)
    latencies_by_size = defaultdict(list)
    for size, latency in zip(sizes, latencies, strict=False):
        latencies_by_size[size].append(latency)
    return {
        "gb_per_second": statistics["bytes_received"] / 1e9 / elapsed_seconds,
        "usd_per_month": statistics["cost_usd"] / part_count * part_rate * SECONDS_PER_MONTH,
        "puts_per_part": statistics["requests"]["PUT"] / part_count,
        "insert_ms": {size: _get_percentiles(values) for size, values in latencies_by_size.items()},
    }


SCENARIOS: dict[str, Scenario] = {
    "cli-44kb": partial(measure_insert_command, 44_000, 8),
    "cli-60mb": partial(measure_insert_command, 60_000_000, 8),
    "s5cmd-small": partial(measure_s5cmd, "small"),
    "s5cmd-ingest": partial(measure_s5cmd, "ingest"),
}
