"""Measures a fleet of real processes under `blobpool bench`, with the `s3` latency profile.

Each scenario runs on a new pool, with the collector running, and prints one JSON line. A scenario
fails on a wrong answer. $BLOBPOOL_BIN_DIRECTORY selects the members and the emulator of another
commit; the load generator stays the same.
"""

import argparse
import json
import tempfile
from pathlib import Path

from common.reports import record_report
from fleet import commands, workloads
from fleet.generator import RunSettings

from harness import ROOT_DIRECTORY

SCENARIOS = workloads.SCENARIOS | commands.SCENARIOS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="*", choices=list(SCENARIOS), help="default: all")
    parser.add_argument("--duration", type=float, default=30, help="seconds (default: 30)")
    parser.add_argument("--rate", type=float, help="parts per second (default: the scenario's)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gc-grace", default="10s", help="short, so that a run spans rounds")
    parser.add_argument("--output-directory", type=Path, help="keeps the full reports")
    parser.add_argument("--generator", type=Path, default=ROOT_DIRECTORY / "build/bin/blobpool")
    parser.add_argument("--memory-limit", help="of each member of a fleet (default: 2GiB)")
    arguments = parser.parse_args()
    for name in arguments.scenario or SCENARIOS:
        with tempfile.TemporaryDirectory() as directory:
            settings = RunSettings(
                Path(directory),
                arguments.duration,
                arguments.rate,
                arguments.seed,
                arguments.gc_grace,
                arguments.generator,
                ["--memory-limit", arguments.memory_limit] if arguments.memory_limit else [],
            )
            report = SCENARIOS[name](settings)
        if arguments.output_directory:
            arguments.output_directory.mkdir(parents=True, exist_ok=True)
            (arguments.output_directory / f"{name}.json").write_text(json.dumps(report))
        summary = {key: value for key, value in report.items() if key != "details"}
        record_report(name, summary)
        line = json.loads(json.dumps(summary), parse_float=lambda text: float(f"{float(text):.4g}"))
        print(json.dumps({"scenario": name, **line}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
