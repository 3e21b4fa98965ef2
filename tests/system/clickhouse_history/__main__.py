"""Runs random statements and faults on a ClickHouse fleet, and checks every answer."""

import argparse
import random
import tempfile
from pathlib import Path

from clickhouse_history.faults import FAULTS
from clickhouse_history.run import Run
from harness import Cluster
from harness.clickhouse_fleet import Fleet


def main():
    parser = argparse.ArgumentParser(prog="clickhouse_history", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", choices=FAULTS, action="append", help="default: all")
    parser.add_argument("--fault-count", type=int, default=30)
    parser.add_argument(
        "--calm-seconds", type=float, default=2, help="the mean time between faults"
    )
    parser.add_argument("--storm-seconds", type=float, default=40)
    parser.add_argument("--table-count", type=int, default=6)
    parser.add_argument("--directory", type=Path, help="keeps the logs; default: a temporary one")
    options = parser.parse_args()
    names = random.Random(options.seed).choices(options.fault or [*FAULTS], k=options.fault_count)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(
            options.directory or Path(directory), latency="s3", lease_ttl="10s", gc_grace="1s"
        ) as cluster,
        Fleet(cluster) as fleet,
    ):
        run = Run(fleet, options.seed, options.table_count, options.storm_seconds)
        print(f"passed: {dict(run.execute(names, options.calm_seconds))}")


main()
