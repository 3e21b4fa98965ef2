"""Measures what slow clients cost the others, and the member's peak memory.

Each kind of slow client runs on a new pool and prints one JSON line. Half of the clients are
stalled, and the others move 1 KiB/s. The latencies before they connect are the baseline.
"""

import argparse
import itertools
import json
import random
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from data_path.measurement import Report, run_open_loop, summarize_latencies

from blobpool import TransientError
from harness import Cluster, map_in_parallel
from harness.certificates import create_certificate
from harness.process import get_peak_memory_mib
from harness.slow_clients import (
    FILE_CONTENT,
    MOUNT_KINDS,
    NETWORK_KINDS,
    TLS_KINDS,
    SlowClientFactory,
)

# Until the member has received, or sent, what the slow clients transfer before they stall.
SETTLING_SECONDS = 5


def measure_requests(factory: SlowClientFactory, phase: str, seconds: float) -> Report:
    failures = []

    def insert_part(size: int, index: int) -> None:
        name = f"{phase}-{size}-{index}"
        factory.client.insert_part("events", name, {"a": random.Random(name).randbytes(size)})

    def read_file(size: int, _index: int) -> None:
        assert factory.client.read_file("files", "p", "data") == FILE_CONTENT[:size]

    def run_workload(workload: tuple[str, Callable[[int, int], None], int, float]) -> Report:
        name, function, size, rate = workload

        def send_request(index: int) -> None:
            try:
                function(size, index)
            except TransientError as error:
                failures.append(error)

        latencies = run_open_loop(send_request, int(rate * seconds), rate)
        return summarize_latencies(latencies, f"{phase}_{name}_")

    workloads = [
        ("insert_44kb", insert_part, 44_000, 40.0),
        ("insert_2mb", insert_part, 2_000_000, 11.0),
        ("read_16mib", read_file, len(FILE_CONTENT), 5.0),
    ]
    reports = map_in_parallel(run_workload, workloads)
    figures = {name: value for report in reports for name, value in report.items()}
    return figures | {f"{phase}_failure_count": len(failures)}


def measure_kind(directory: Path, kind: str, options: argparse.Namespace) -> Report:
    arguments = ["--memory-limit", options.memory_limit]
    certificate = None
    if options.tls:
        certificate, key = create_certificate(directory / "tls")
        arguments += ["--tls-certificate", certificate, "--tls-key", key]
    kinds = [kind] if kind != "mixed" else TLS_KINDS if options.tls else NETWORK_KINDS
    with Cluster(directory / "cluster", latency="s3") as cluster:
        member = cluster.create_member(
            "writer", gateway=True, mount=kind in MOUNT_KINDS, arguments=arguments
        )
        member.start()
        factory = SlowClientFactory(member, certificate)
        measure_requests(factory, "warm_up", 1)
        report = measure_requests(factory, "normal", options.seconds)
        clients = map_in_parallel(
            lambda index: factory.start_client(kinds[index % len(kinds)], index),
            range(options.clients),
        )
        is_finished = threading.Event()

        def trickle_bytes() -> None:
            slow_clients = clients[: len(clients) // 2]
            for step in itertools.count():
                if is_finished.wait(0.05):
                    return
                for client in slow_clients[step % 20 :: 20]:
                    client.trickle()

        thread = threading.Thread(target=trickle_bytes, daemon=True)
        thread.start()
        time.sleep(SETTLING_SECONDS)
        report |= measure_requests(factory, "loaded", options.seconds)
        is_finished.set()
        thread.join()
        report["peak_memory_mib"] = get_peak_memory_mib(member)
        for client in clients:
            client.close()
        return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=["mixed", *TLS_KINDS, *MOUNT_KINDS])
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--memory-limit", default="256MiB")
    parser.add_argument("--seconds", type=float, default=20, help="of each phase")
    parser.add_argument("--tls", action="store_true", help="required by the kind handshake")
    options = parser.parse_args()
    for kind in options.kinds:
        with tempfile.TemporaryDirectory() as directory:
            report = measure_kind(Path(directory), kind, options)
        figures = {name: round(value) for name, value in report.items()}
        print(json.dumps({"kind": kind, **figures}), flush=True)


if __name__ == "__main__":
    main()
