"""One writer and one reader with many parts, on the emulator's `s3` profile.

Table sizes follow Zipf's law, and d.t0 is the largest. Prints one JSON line for each phase.
A duration of null is a timeout.
"""

import argparse
import json
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from common.reports import record_report
from database.storage_variants import suspend_latency
from scale import changes, faults, following, starts, takeovers
from scale.counters import Report, measure_cost
from scale.dataset import Dataset, make_zipf_counts
from scale.scenario import START_TIMEOUT_SECONDS, Scenario

from harness import Cluster
from harness.clickhouse_fleet import Fleet, Server

Phase = Callable[[Scenario], Report]

# These start the servers that they need.
START_PHASES: dict[str, Phase] = {
    "new_reader": lambda one: starts.measure_start(one, one.reader, empty_disk=True),
    "reader_warm_disk": lambda one: starts.measure_start(one, one.reader, empty_disk=False),
    "writer_empty_disk": lambda one: starts.measure_start(one, one.writer, empty_disk=True),
    "writer_warm_disk": lambda one: starts.measure_start(one, one.writer, empty_disk=False),
    "local_disk": starts.measure_local_start,
}
PHASES: dict[str, Phase] = START_PHASES | {
    "member_restart": starts.measure_member_restart,
    "idle": following.measure_idle_cost,
    "insert": following.measure_insert_cost,
    "steady": following.measure_steady_load,
    "add_column": lambda one: changes.measure_change(
        one, "ALTER TABLE {table} ADD COLUMN added UInt8"
    ),
    "backfill": lambda one: changes.measure_change(
        one,
        "INSERT INTO {table} (id, day) SELECT number + 1, toDate(61000 + number) FROM numbers(100)",
    ),
    "mutation": lambda one: changes.measure_change(
        one, "ALTER TABLE {table} UPDATE c5 = 0 WHERE day = toDate(0) SETTINGS mutations_sync = 1"
    ),
    "retention": changes.measure_retention,
    "storm": lambda one: faults.measure_recovery(one, probability=0.8),
    "outage": faults.measure_recovery,
    "partition": lambda one: faults.measure_recovery(one, access_key=one.reader.member.access_key),
    "failover": takeovers.measure_failover,
    "promotion": takeovers.measure_promotion,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="+", choices=PHASES, metavar="PHASE", help="%(choices)s")
    parser.add_argument("--tables", type=int, default=1000)
    parser.add_argument("--parts", type=int, default=100_000)
    parser.add_argument("--zipf-exponent", type=float, default=1, help="0 gives equal tables")
    parser.add_argument("--columns", type=int, default=8)
    parser.add_argument("--table-settings", default="", help="such as min_bytes_for_wide_part=0")
    parser.add_argument(
        "--saved-buckets",
        type=Path,
        help="a directory that keeps each filled bucket, so that later runs skip the fill",
    )
    parser.add_argument("--insert-rate", type=float, default=33, help="per second")
    parser.add_argument("--query-rate", type=float, default=5, help="per second")
    parser.add_argument("--changed-table", type=int, default=0, help="the index of the table")
    parser.add_argument("--seconds", type=float, default=40, help="of a fault, and of `steady`")
    parser.add_argument("--timeout", type=float, default=400, help="of each wait, in seconds")
    return parser.parse_args()


def print_report(phase: str, report: Report) -> None:
    record_report(phase, report)
    rounded = json.loads(json.dumps(report), parse_float=lambda text: round(float(text), 2))
    print(json.dumps({phase: rounded}, separators=(",", ":")), flush=True)


def create_server(fleet: Fleet, name: str, **options: object) -> Server:
    server = fleet.create_server(name, **options)
    server.start_timeout = START_TIMEOUT_SECONDS
    return server


def fill_bucket(writer: Server, cluster: Cluster, dataset: Dataset) -> None:
    writer.restart_with_member()
    with suspend_latency(cluster.emulator), measure_cost(cluster.emulator, writer) as report:
        dataset.create_tables(writer)
    statistics = cluster.emulator.get_statistics()
    print_report("fill", report | {"bucket_mb": statistics["stored_bytes"] / 1e6})


def ensure_saved_bucket(options: argparse.Namespace, dataset: Dataset) -> Path:
    """Returns the data directory of an emulator that has `dataset`."""
    shape = (options.tables, options.parts, options.zipf_exponent, options.columns)
    name = "-".join(f"{number:g}" for number in shape) + options.table_settings
    saved_directory: Path = options.saved_buckets / name
    if not saved_directory.exists():
        options.saved_buckets.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory() as directory:
            with Cluster(Path(directory), is_persistent=True) as cluster, Fleet(cluster) as fleet:
                writer = create_server(fleet, "writer")
                fill_bucket(writer, cluster, dataset)
                writer.stop_with_member()
            shutil.move(Path(directory) / "store", saved_directory)
    return saved_directory


def main() -> None:
    options = parse_options()
    part_counts = make_zipf_counts(options.tables, options.parts, options.zipf_exponent)
    dataset = Dataset(part_counts, options.columns, options.table_settings)
    is_saved = options.saved_buckets is not None
    with tempfile.TemporaryDirectory() as directory:
        if is_saved:
            shutil.copytree(ensure_saved_bucket(options, dataset), Path(directory) / "store")
        with (
            Cluster(
                Path(directory), latency="s3", is_persistent=is_saved, initialize=not is_saved
            ) as cluster,
            Fleet(cluster) as fleet,
        ):
            writer = create_server(fleet, "writer")
            arguments = ["--failover-for", "writer"] if "failover" in options.phases else []
            reader = create_server(fleet, "reader", follow=["writer"], arguments=arguments)
            if not is_saved and options.phases != ["local_disk"]:
                fill_bucket(writer, cluster, dataset)
            scenario = Scenario(fleet, dataset, writer, reader, options)
            for phase in options.phases:
                if phase not in START_PHASES:
                    scenario.ensure_servers_running()
                print_report(phase, PHASES[phase](scenario))


if __name__ == "__main__":
    main()
