"""Compares ClickHouse on the pool with ClickHouse directly on the emulator, with its `s3` profile.

Verifies every table's rows, and prints one line per scenario and variant.
"""

import argparse
import tempfile
from pathlib import Path

from common.reports import print_report
from database.comparisons import SCENARIOS
from database.statements import STATEMENT_SCENARIOS

from harness import Cluster
from harness.clickhouse_fleet import Fleet


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the sample counts")
    parser.add_argument(
        "--variant", choices=["pool", "s3", "local"], action="append", help="of small statements"
    )
    options = parser.parse_args()
    if options.variant and not set(options.scenario or SCENARIOS) <= set(STATEMENT_SCENARIOS):
        parser.error(f"--variant requires a --scenario among {list(STATEMENT_SCENARIOS)}")
    for name in options.scenario or SCENARIOS:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(Path(directory), latency="s3") as cluster,
            Fleet(cluster) as fleet,
        ):
            if options.variant:
                reports = STATEMENT_SCENARIOS[name](fleet, options.scale, options.variant)
            else:
                reports = SCENARIOS[name](fleet, options.scale)
            for variant, report in reports.items():
                print_report(f"{name} {variant}", report)


if __name__ == "__main__":
    main()
