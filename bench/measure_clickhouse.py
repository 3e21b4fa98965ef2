"""Compares ClickHouse on the pool with ClickHouse directly on the emulator, with its `s3` profile.

Verifies every table's rows, and prints one line per scenario and variant.
"""

import argparse
import tempfile
from pathlib import Path

from database.comparisons import SCENARIOS
from database.reports import print_report

from harness import Cluster
from harness.clickhouse_fleet import Fleet


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the sample counts")
    options = parser.parse_args()
    for name in options.scenario or SCENARIOS:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(Path(directory), latency="s3") as cluster,
            Fleet(cluster) as fleet,
        ):
            for variant, report in SCENARIOS[name](fleet, options.scale).items():
                print_report(f"{name} {variant}", report)


if __name__ == "__main__":
    main()
