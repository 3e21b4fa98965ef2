"""Measures a handover to a standby, promotions, the CLI's transfers, and probes under load.

Each scenario runs on a new pool and prints one JSON line.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import urllib3

from harness import BIN_DIRECTORY, Cluster, make_part_files, map_in_parallel, wait_until

HANDOVER_COUNT = 20
TABLE_COUNT = 1500
FILE_SIZE = 10**9
Report = dict[str, float]


def measure_handover(directory: Path) -> Report:
    """Times SIGTERM until the standby is live, and until it has acknowledged an insert."""
    with Cluster(directory, latency="s3") as cluster:
        (active,), _ = cluster.start_fleet(1, 2)
        files = make_part_files("handover")
        insert_part = active.client.insert_part
        map_in_parallel(lambda index: insert_part(f"t{index}", "p", files), range(TABLE_COUNT))
        standby = cluster.start_member(active.name, state="standby")
        live_seconds, insert_seconds = [], []
        for index in range(HANDOVER_COUNT):
            time.sleep(1 + index / HANDOVER_COUNT)
            start = time.monotonic()
            active.send_signal(signal.SIGTERM)
            standby.wait_until_live()
            live_seconds.append(time.monotonic() - start)
            standby.client.insert_part("handovers", f"p{index}", files)
            insert_seconds.append(time.monotonic() - start)
            active.wait_for_exit()
            active.start()
            active.wait_for_state("standby")
            active, standby = standby, active
        assert len(active.client.list_parts("handovers")) == HANDOVER_COUNT
        return {
            "live_median_seconds": statistics.median(live_seconds),
            "live_max_seconds": max(live_seconds),
            "insert_max_seconds": max(insert_seconds),
        }


def measure_promotion(directory: Path) -> Report:
    """Times promotions that move all tables back and forth between two live members."""
    with Cluster(directory, latency="s3") as cluster:
        (writer,), (replica, _) = cluster.start_fleet(1, 2)
        files = make_part_files("promotion")
        insert_part = writer.client.insert_part
        map_in_parallel(lambda index: insert_part(f"t{index}", "p", files), range(TABLE_COUNT))
        seconds = []
        for index in range(HANDOVER_COUNT):
            writer.client.insert_part("t0", f"p{index}", make_part_files(str(index)))
            start = time.monotonic()
            promotion = replica.client.promote(writer.name)
            seconds.append(time.monotonic() - start)
            assert len(promotion.tables) == TABLE_COUNT
            assert len(replica.client.list_parts("t0")) == index + 2
            writer, replica = replica, writer
        return {"median_seconds": statistics.median(seconds), "max_seconds": max(seconds)}


def write_random_part(directory: Path) -> Path:
    directory.mkdir()
    (directory / "data.bin").write_bytes(os.urandom(FILE_SIZE))
    return directory


def measure_transfers(directory: Path) -> Report:
    """Times one command at a time on one new 1 GB file, in GB/s, on a store without latency."""
    with Cluster(directory, emulator_arguments=["--etag", "random"]) as cluster:
        url = cluster.start_member("writer").url
        report = {}

        def time_command(name: str, *command: str | Path) -> None:
            start = time.monotonic()
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            report[name] = FILE_SIZE / 1e9 / (time.monotonic() - start)

        first, second = (write_random_part(directory / name) for name in ["first", "second"])
        subprocess.run(["tar", "-cf", directory / "part.tar", "-C", second, "."], check=True)
        program, parts_url = BIN_DIRECTORY / "blobpool", f"{url}/v1/tables/t/parts"
        time_command("curl_put", "curl", "-sfT", directory / "part.tar", f"{parts_url}/second")
        time_command("cli_insert", program, "insert", "--server", url, "t", "first", first)
        time_command("cli_export", program, "export", "--server", url, "t", "first", first / "copy")
        time_command("cli_cat", program, "cat", "--server", url, "t", "first", "data.bin")
        time_command("curl_get", "curl", "-sf", f"{parts_url}/first/files/data.bin")
        subprocess.run(["cmp", first / "data.bin", first / "copy/data.bin"], check=True)
        return report


def measure_probes(directory: Path) -> Report:
    """Times the probes while eight uploads of 1 GB share the member's two network threads."""
    with Cluster(directory, latency="s3", emulator_arguments=["--etag", "random"]) as cluster:
        url = cluster.start_member("writer", arguments=["--threads", "2"]).url
        part = write_random_part(directory / "part")
        command = [str(BIN_DIRECTORY / "blobpool"), "insert", "--server", url, "t"]
        uploads = [
            subprocess.Popen([*command, f"p{index}", part], stdout=subprocess.DEVNULL)
            for index in range(8)
        ]
        milliseconds: dict[str, list[float]] = {"healthz": [], "readyz": []}

        def probe_once() -> bool:
            for name, samples in milliseconds.items():
                start = time.monotonic()
                assert urllib3.request("GET", f"{url}/{name}").status == 200
                samples.append(1000 * (time.monotonic() - start))
            return all(upload.poll() is not None for upload in uploads)

        wait_until(probe_once, "the uploads have ended", interval=0.005)
        assert all(upload.returncode == 0 for upload in uploads)
        figures = {}
        for name, samples in milliseconds.items():
            figures[f"{name}_median_ms"] = statistics.median(samples)
            figures[f"{name}_max_ms"] = max(samples)
        return figures


SCENARIOS: dict[str, Callable[[Path], Report]] = {
    "handover": measure_handover,
    "promotion": measure_promotion,
    "transfers": measure_transfers,
    "probes": measure_probes,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="*", choices=list(SCENARIOS), help="default: all")
    for name in parser.parse_args().scenario or SCENARIOS:
        with tempfile.TemporaryDirectory() as directory:
            report = SCENARIOS[name](Path(directory))
        rounded = {key: round(value, 3) for key, value in report.items()}
        print(json.dumps({"scenario": name, **rounded}), flush=True)


if __name__ == "__main__":
    main()
