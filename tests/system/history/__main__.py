"""Runs a long history check: `scripts/python -m history --help`, in tests/system."""

import argparse
import os
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster, EmulatorControl
from history.checks import find_violations
from history.endpoint import Endpoint, Gateway
from history.fleet import LocalFleet
from history.records import History
from history.runner import LocalRunner, RemoteRunner, RunOptions
from history.work_checks import list_work_counts

MAX_PRINTED_VIOLATION_COUNT = 5
REMOTE_HELP = """\
Start the emulator and the members yourself, with the names and follow rules of topology.py.
Credentials come from BLOBPOOL_TOKEN, BLOBPOOL_GATEWAY_ACCESS_KEY, BLOBPOOL_GATEWAY_SECRET_KEY and
AWS_SECRET_ACCESS_KEY. The program prints when to inject the external faults, and when to restart
the members. fault_log.py describes how to announce them."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="history", description="Checks the four promises.")
    parser.add_argument("output_directory", type=Path, help="for the logs and history.jsonl.gz")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--passes", type=int, default=1, help="times that each fault is injected")
    parser.add_argument("--mean-delay", type=float, default=0.03, help="seconds between requests")
    parser.add_argument("--lease-ttl", type=int, default=5, help="seconds")
    parser.add_argument("--storm-seconds", type=float, default=40, help="of 80%% throttling")
    parser.add_argument("--skip", action="append", default=[], help="a fault's or scenario's name")
    local = parser.add_argument_group("members on this machine")
    local.add_argument("--writers", type=int, default=3)
    local.add_argument("--readers", type=int, default=4)
    local.add_argument("--latency", choices=["none", "s3", "s3-strict"], default="s3")
    local.add_argument("--store-tls", action="store_true", help="reach the emulator over TLS")
    local.add_argument("--last-modified", choices=["applied", "arrival"], help="the kind of stamp")
    local.add_argument("--takeover-timeout", metavar="DURATION", help="for the standby, as in 2s")
    remote = parser.add_argument_group("members elsewhere", REMOTE_HELP)
    remote.add_argument("--member", action="append", metavar="NAME,URL,GATEWAY_URL")
    remote.add_argument("--emulator", metavar="URL")
    remote.add_argument("--fault-log", type=Path, metavar="FILE")
    remote.add_argument("--external-faults", type=int, default=0, metavar="COUNT")
    arguments = parser.parse_args()
    if not bool(arguments.member) == bool(arguments.emulator) == bool(arguments.fault_log):
        parser.error("--member, --emulator and --fault-log require each other")
    if arguments.writers < 2 or arguments.readers < 1:
        parser.error("--writers must be at least 2, and --readers at least 1")
    return arguments


def parse_endpoint(text: str) -> Endpoint:
    name, url, gateway_url = text.split(",")
    keys = (os.environ[f"BLOBPOOL_GATEWAY_{kind}_KEY"] for kind in ("ACCESS", "SECRET"))
    return Endpoint(name, url, os.environ.get("BLOBPOOL_TOKEN", ""), Gateway(gateway_url, *keys))


def record_history(arguments: argparse.Namespace) -> History:
    options = RunOptions(
        arguments.lease_ttl,
        arguments.seed,
        arguments.passes,
        arguments.mean_delay,
        arguments.storm_seconds,
        lambda name: name not in arguments.skip,
    )
    if arguments.member:
        emulator = EmulatorControl(arguments.emulator, os.environ["AWS_SECRET_ACCESS_KEY"])
        endpoints = [parse_endpoint(text) for text in arguments.member]
        return RemoteRunner(
            emulator, endpoints, options, arguments.fault_log, arguments.external_faults
        ).record_history()
    emulator_arguments = ["--seed", str(arguments.seed)]
    if arguments.last_modified:
        emulator_arguments += ["--last-modified", arguments.last_modified]
    with Cluster(
        arguments.output_directory,
        latency=arguments.latency,
        has_store_tls=arguments.store_tls,
        lease_ttl=f"{arguments.lease_ttl}s",
        gc_grace="1s",
        is_persistent=True,
        emulator_arguments=emulator_arguments,
    ) as cluster:
        fleet = LocalFleet(
            cluster, arguments.writers, arguments.readers, arguments.takeover_timeout
        )
        return LocalRunner(fleet, options).record_history()


def print_summary(history: History) -> None:
    def print_counts(name: str, values: Iterable[str]) -> None:
        counts = Counter(values)
        print(f"{name}={counts.total()}:", *(f"{key}={counts[key]}" for key in sorted(counts)))

    writes = history.writes
    print_counts("writes", (write.attempts[-1].outcome for write in writes))
    print_counts("acknowledged", (write.operation for write in writes if write.is_acknowledged))
    print_counts("reads", (read.exchange.outcome for read in history.reads))
    print_counts("final_reads", (read.query.kind for read in history.reads if read.is_final))
    print_counts("fired", (fault.name.split()[0] for fault in history.faults if fault.has_fired))
    print_counts("observations", (entry.promise_name for entry in history.observations))
    print(f"mutation_races={len(history.mutation_races)}")
    work_counts = sorted(list_work_counts(history), key=lambda entry: entry[1] / max(1, entry[2]))
    ratios = {name.split()[0]: f"{count}/{limit:.0f}" for name, count, limit in work_counts}
    print("highest count/limit:", *(f"{name}={ratio}" for name, ratio in sorted(ratios.items())))
    print(f"reclamation_rounds={history.reclamation_round_count}")
    print(f"bytes_left_for_a_full_round={history.remaining_byte_count}")
    print(f"blob_delete_requests={history.blob_delete_request_count}")
    print(f"repacked_bytes={history.repacked_byte_count}")
    print("recovery_seconds:", *(f"{r.ended_at - r.started_at:.1f}" for r in history.recoveries))


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    history = record_history(arguments)
    history.save(arguments.output_directory / "history.jsonl.gz")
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
