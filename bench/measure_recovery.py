"""Measures storms, outages, restarts and bursts on 24 members with 1,500 tables each.

Each scenario runs on a new pool with default settings and the `s3` latency profile, beside the load
of `blobpool bench`, and prints one line.
"""

import argparse
import tempfile
from pathlib import Path

from common.reports import print_report
from recovery import bursts, leases, restarts, storms

SCENARIOS = storms.SCENARIOS | restarts.SCENARIOS | bursts.SCENARIOS | leases.SCENARIOS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="*", choices=list(SCENARIOS), help="default: all")
    parser.add_argument("--keep-directory", action="store_true", help="keep the members' logs")
    arguments = parser.parse_args()
    for name in arguments.scenario or SCENARIOS:
        with tempfile.TemporaryDirectory(f"-{name}", delete=not arguments.keep_directory) as path:
            print_report(name, SCENARIOS[name](Path(path)))


if __name__ == "__main__":
    main()
