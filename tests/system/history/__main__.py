"""Runs a long history check: `PYTHONPATH=tests/system scripts/python -m history --help`."""

import argparse
import os
import sys
from collections import Counter
from pathlib import Path

from harness import Cluster, EmulatorControl
from history.checks import find_violations, measure_recovery_times
from history.endpoint import Endpoint, Gateway
from history.fleet import Fleet, LocalFleet
from history.records import History
from history.runner import Runner, RunOptions

MAX_PRINTED_VIOLATION_COUNT = 5
REMOTE_HELP = """\
Start the members and the emulator yourself. Members named writer-N are written to. A member named
relinker follows nobody; every other member follows writer-N:writer-N-* of every other writer.
Credentials come from
BLOBPOOL_TOKEN, BLOBPOOL_GATEWAY_ACCESS_KEY, BLOBPOOL_GATEWAY_SECRET_KEY and AWS_SECRET_ACCESS_KEY.
The program prints when to inject the external faults and when to restart the members."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="history", description="Checks the four promises.")
    parser.add_argument("output_directory", type=Path, help="for the logs and history.jsonl")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--passes", type=int, default=3, help="times that each fault is injected")
    parser.add_argument("--mean-delay", type=float, default=0.03, help="seconds between requests")
    parser.add_argument("--lease-ttl", type=int, default=5, help="seconds")
    local = parser.add_argument_group("members on this machine")
    local.add_argument("--writers", type=int, default=3)
    local.add_argument("--readers", type=int, default=4)
    local.add_argument("--latency", choices=["none", "s3"], default="s3")
    local.add_argument("--no-gateway", action="store_true")
    remote = parser.add_argument_group("members elsewhere", REMOTE_HELP)
    remote.add_argument("--member", action="append", metavar="NAME,URL[,GATEWAY_URL]")
    remote.add_argument("--emulator", metavar="URL")
    remote.add_argument("--external-fault-seconds", type=float, default=0)
    remote.add_argument(
        "--external-remounts", type=int, default=1, help="remounts that those faults must cause"
    )
    arguments = parser.parse_args()
    if bool(arguments.member) != bool(arguments.emulator):
        parser.error("--member and --emulator require each other")
    return arguments


def parse_endpoint(text: str) -> Endpoint:
    name, url, *gateway_urls = text.split(",")
    gateway = None
    if gateway_urls:
        keys = (os.environ[f"BLOBPOOL_GATEWAY_{kind}_KEY"] for kind in ("ACCESS", "SECRET"))
        gateway = Gateway(gateway_urls[0], *keys)
    return Endpoint(name, url, os.environ.get("BLOBPOOL_TOKEN", ""), gateway)


def record_history(arguments: argparse.Namespace) -> History:
    options = RunOptions(
        arguments.seed,
        arguments.passes,
        arguments.mean_delay,
        arguments.external_fault_seconds,
        arguments.external_remounts,
    )
    if arguments.member:
        emulator = EmulatorControl(arguments.emulator, os.environ["AWS_SECRET_ACCESS_KEY"])
        endpoints = [parse_endpoint(text) for text in arguments.member]
        return Runner(Fleet(emulator, endpoints, arguments.lease_ttl), options).record_history()
    with Cluster(
        arguments.output_directory,
        latency=arguments.latency,
        lease_ttl=f"{arguments.lease_ttl}s",
        gc_grace="1s",
        is_persistent=True,
    ) as cluster:
        fleet = LocalFleet(
            cluster,
            arguments.writers,
            arguments.readers,
            arguments.lease_ttl,
            not arguments.no_gateway,
        )
        return Runner(fleet, options).record_history()


def print_summary(history: History) -> None:
    writes = Counter(
        (write.operation, write.attempts[-1].outcome.value) for write in history.writes
    )
    reads = Counter((read.query.kind.value, read.exchange.outcome.value) for read in history.reads)
    recovery_times = [
        max(measure_recovery_times(history, start_time).values())
        for start_time in history.recovery_start_times
    ]
    print(f"writes={writes.total()}: {sorted(writes.items())}")
    print(f"reads={reads.total()}: {sorted(reads.items())}")
    print(f"faults={len(history.faults)}, blob_delete_requests={history.blob_delete_request_count}")
    print(f"recovery_seconds={[round(seconds, 1) for seconds in recovery_times]}")


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    history = record_history(arguments)
    history.save(arguments.output_directory / "history.jsonl")
    print_summary(history)
    counts: Counter[str] = Counter()
    for violation in find_violations(history):
        counts[violation.promise.name] += 1
        if counts[violation.promise.name] <= MAX_PRINTED_VIOLATION_COUNT:
            print(violation)
    print(f"violations={counts.total()} {dict(counts)}")
    return 1 if counts else 0


if __name__ == "__main__":
    sys.exit(main())
