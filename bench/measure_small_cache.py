"""Compares a reader whose cache is smaller than its data with ClickHouse's `s3` disk.

The variants take turns on one emulator, with its `s3` profile. Verifies every answer, and prints
one line per scenario and variant, with the median of each figure.
"""

import argparse
import statistics
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from common.measurement import Report
from common.reports import print_report
from database.small_cache import SCENARIOS, Dataset
from database.storage_variants import StorageVariant, configure_direct_storage, suspend_latency

from harness import Cluster, map_in_parallel
from harness.clickhouse import ClickHouse
from harness.clickhouse_fleet import Fleet


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    parser.add_argument(
        "--variant", choices=["pool", "s3", "s3_cached"], action="append", help="default: pool, s3"
    )
    parser.add_argument("--parts", type=int, default=20, help="of 100 MB each")
    parser.add_argument("--cache-mib", type=int, default=256)
    parser.add_argument("--memory-limit", help="of the reader's member")
    parser.add_argument("--max-threads", type=int, default=8, help="of a scan")
    parser.add_argument("--repetitions", type=int, default=3)
    return parser.parse_args()


def start_variant(
    stack: ExitStack, fleet: Fleet, name: str, dataset: Dataset, options: argparse.Namespace
) -> StorageVariant:
    if name != "pool":
        server = ClickHouse(fleet.cluster.directory / name)
        configure_direct_storage(server, fleet.cluster.store.url, name, options.cache_mib)
        dataset.fill_tables(stack.enter_context(server))
        return StorageVariant(name, server, fleet)
    arguments = ["--cache-size", f"{options.cache_mib}MiB", "--cache-group", "none"]
    [writer] = fleet.start_servers({"writer": []}, arguments=arguments)
    dataset.fill_tables(writer)
    if options.memory_limit:
        arguments += ["--memory-limit", options.memory_limit]
    [reader] = fleet.start_servers({name: ["writer"]}, arguments=arguments)
    return StorageVariant(name, reader, fleet)


def main() -> None:
    options = parse_options()
    dataset = Dataset(options.parts, options.max_threads)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = stack.enter_context(Fleet(stack.enter_context(Cluster(directory, latency="s3"))))
        with suspend_latency(fleet.cluster.emulator):
            variants = map_in_parallel(
                lambda name: start_variant(stack, fleet, name, dataset, options),
                options.variant or ["pool", "s3"],
            )
        for scenario in options.scenario or SCENARIOS:
            samples: dict[str, list[Report]] = defaultdict(list)
            for variant in variants * options.repetitions:
                dataset.clear_caches(variant)
                samples[variant.name].append(SCENARIOS[scenario](dataset, variant))
            for name, reports in samples.items():
                medians = {
                    key: statistics.median(report[key] for report in reports) for key in reports[0]
                }
                print_report(f"{scenario} {name}", medians)


if __name__ == "__main__":
    main()
