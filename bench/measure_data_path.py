"""Measures uploads, reads and stored bytes on real processes, with the `s3` latency profile.

Each scenario runs on a new pool and prints one JSON line.
"""

import argparse
import json
import tempfile
from pathlib import Path

from data_path import ingest, reads, space

from harness import Cluster

SCENARIOS = ingest.SCENARIOS | reads.SCENARIOS | space.SCENARIOS
# MD5 would make the emulator the bottleneck.
_EMULATOR_ARGUMENTS = ("--etag", "random")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="*", choices=list(SCENARIOS), help="default: all")
    for name in parser.parse_args().scenario or SCENARIOS:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(
                Path(directory), latency="s3", gc_grace="2s", emulator_arguments=_EMULATOR_ARGUMENTS
            ) as cluster,
        ):
            report = {key: round(value, 3) for key, value in SCENARIOS[name](cluster).items()}
            print(json.dumps({"scenario": name, **report}), flush=True)


if __name__ == "__main__":
    main()
