"""Measures whether the collector keeps up with small parts on 4 writers and 20 readers.

It prints one JSON line for each round, and then a summary. A round's garbage age is that of the
oldest drop that it can free, at the moment its deletes end.
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import psutil
from collector.fleet import get_memory_mib, print_report
from collector.phases import GARBAGE_ROUND_COUNT
from data_path.measurement import get_peak_memory_mib
from fleet.generator import (
    READER_COUNT,
    WRITER_COUNT,
    Report,
    RunSettings,
    get_percentiles,
    run_generator,
)

from harness import BIN_DIRECTORY, Member, wait_until


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=900)
    parser.add_argument("--rate", type=float, default=10_000, help="parts per second")
    parser.add_argument("--readers", type=int, default=READER_COUNT)
    parser.add_argument("--part-size", default="1KB")
    parser.add_argument("--merge-share", default="0.18", help="below 0.2 the pool grows")
    parser.add_argument("--grace", default="60s")
    parser.add_argument(
        "--leader",
        choices=["separate", "writer", "none"],
        default="separate",
        help="a 25th member without refs shows the collector's own memory and CPU time",
    )
    return parser.parse_args()


def observe_rounds(leader: Member, load: Future[Report]) -> list[Report]:
    """Prints and returns each round whose deletes end during the load."""
    start_times: dict[int, float] = {}
    rounds: dict[int, Report] = {}
    while not load.done():
        status = leader.client.request_json("GET", "/v1/gc")
        now = time.monotonic()
        start_times.setdefault(status["generation"], now)
        for entry in status["rounds"]:
            generation = entry["generation"]
            if generation in rounds or entry["deleted_blob_count"] < entry["dead_blob_count"]:
                continue
            drop_time = start_times.get(generation - GARBAGE_ROUND_COUNT)
            keys = ("generation", "duration_seconds", "read_manifest_count", "dead_blob_count")
            rounds[generation] = {key: entry[key] for key in keys} | {
                "garbage_age_seconds": drop_time and round(now - drop_time),
                "peak_memory_mib": get_peak_memory_mib(leader),
                "memory_mib": get_memory_mib(leader),
            }
            if entry["error"]:
                raise RuntimeError(entry["error"])
            print_report("round", **rounds[generation])
        time.sleep(2)
    return list(rounds.values())


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        settings = RunSettings(
            Path(directory),
            arguments.seconds,
            arguments.rate,
            seed=1,
            gc_grace=arguments.grace,
            generator_path=BIN_DIRECTORY / "blobpool",
            serve_arguments=["--no-gc"],
        )
        with settings.create_cluster() as cluster, ThreadPoolExecutor(1) as executor:
            writers, readers = cluster.start_fleet(
                WRITER_COUNT, arguments.readers, arguments=settings.serve_arguments
            )
            leader = writers[0]
            if arguments.leader == "separate":
                leader = cluster.start_member("leader")
            elif arguments.leader == "writer":
                leader.command = [word for word in leader.command if word != "--no-gc"]
                leader.restart()
            if arguments.leader != "none":
                wait_until(lambda: leader.client.get_status().is_gc_leader, "the leader is elected")
            workload = ["small", "--part-size", arguments.part_size, "--file-count", "1"]
            workload += ["--merge-share", arguments.merge_share]
            load = executor.submit(run_generator, cluster, settings, workload, writers, readers)
            durations = [entry["duration_seconds"] for entry in observe_rounds(leader, load)]
            report = load.result()
            print_report(
                "summary",
                parts_per_second=round(report["acknowledged_count"] / report["elapsed_seconds"]),
                insert_ms=get_percentiles(report["acknowledgement"]["all"]),
                failure_count=sum(report["failures_by_code"].values()),
                reader_part_count=readers[0].client.get_status().part_count,
                median_round_seconds=statistics.median(durations or [0]),
                leader_cpu_seconds=round(sum(psutil.Process(leader.pid).cpu_times()[:2])),
                leader_peak_memory_mib=get_peak_memory_mib(leader),
                leader_memory_mib=get_memory_mib(leader),
            )


if __name__ == "__main__":
    main()
