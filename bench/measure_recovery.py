"""Measures storms, outages, restarts and bursts on 24 members with 1,500 tables each.

Each scenario runs on a new pool with default settings and the `s3` latency profile, beside the load
of `blobpool bench`, and prints one JSON line.
"""

import argparse
import json
import tempfile
from pathlib import Path

from recovery import bursts, leases, restarts, storms

SCENARIOS = storms.SCENARIOS | restarts.SCENARIOS | bursts.SCENARIOS | leases.SCENARIOS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="*", choices=list(SCENARIOS), help="default: all")
    parser.add_argument("--keep-directory", action="store_true", help="keep the members' logs")
    arguments = parser.parse_args()
    for name in arguments.scenario or SCENARIOS:
        with tempfile.TemporaryDirectory(f"-{name}", delete=not arguments.keep_directory) as path:
            report = {key: round(value, 3) for key, value in SCENARIOS[name](Path(path)).items()}
            print(json.dumps({"scenario": name, **report}), flush=True)


if __name__ == "__main__":
    main()
