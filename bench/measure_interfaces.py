"""Times an insert of 44 KB through each interface, on a writer with one follower.

One client sends one insert at a time, after a random pause, to each interface and storage in turn.
The emulator has its `s3` profile. Every insert is read back at the end.
"""

import argparse
import os
import random
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from common.measurement import summarize_latencies
from common.reports import print_report
from database.shapes import SHAPES
from database.storage_variants import start_variants, time_call

from harness import BUCKET, Cluster, Member, make_part_files, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseClient
from harness.clickhouse_fleet import Fleet, Server

INSERT_SIZE = 44_000
# With 4 columns, a part has 10 files.
COLUMN_COUNT = 4
MAX_PAUSE_SECONDS = 0.05
STORAGES = ["pool", "s3", "local"]


@dataclass
class Client:
    insert: Callable[[int], object]
    """Gets the index of the insert."""
    verify: Callable[[int], None]
    """Gets their number."""


Clients = dict[str, Client]
"""By storage."""


def make_file_client(
    name: str, write: Callable[[str, dict[str, bytes]], object], read: Callable[[str, str], bytes]
) -> Client:
    """`write` gets the name and the files of a part. `read` gets the names of a part and a file."""

    def make_files(index: int) -> dict[str, bytes]:
        seed = f"{name} {index}"
        if name.startswith("gateway"):
            return {"data.bin": random.Random(seed).randbytes(INSERT_SIZE)}
        return make_part_files(seed, size=INSERT_SIZE, column_count=COLUMN_COUNT)

    def verify_part(index: int) -> None:
        if any(read(f"p{index}", path) != data for path, data in make_files(index).items()):
            raise AssertionError(f"client={name} has wrong bytes in part=p{index}")

    def verify_parts(count: int) -> None:
        map_in_parallel(verify_part, range(count))

    return Client(lambda index: write(f"p{index}", make_files(index)), verify_parts)


def start_writer(cluster: Cluster, name: str, **options: Any) -> Member:
    writer = cluster.start_member(name, **options)
    cluster.start_member(f"{name}-follower", follow=[name])
    return writer


def start_api_clients(stack: ExitStack, fleet: Fleet, storages: list[str]) -> Clients:
    client = start_writer(fleet.cluster, "api").client
    return {
        "pool": make_file_client(
            "api",
            lambda part, files: client.insert_part("api", part, files),
            lambda part, path: client.read_file("api", part, path),
        )
    }


def start_gateway_clients(stack: ExitStack, fleet: Fleet, storages: list[str]) -> Clients:
    """The insert is one object. The baseline is the same PUT to the store."""

    def make_client(s3_client: Any, bucket: str) -> Client:
        return make_file_client(
            "gateway",
            lambda part, files: s3_client.put_object(
                Bucket=bucket, Key=part, Body=files["data.bin"]
            ),
            lambda part, _: bytes(s3_client.get_object(Bucket=bucket, Key=part)["Body"].read()),
        )

    gateway = start_writer(fleet.cluster, "gateway", gateway=True).make_gateway_client()
    return {
        "pool": make_client(gateway, "gateway"),
        "s3": make_client(fleet.cluster.store.make_s3_client(), BUCKET),
    }


def start_mount_clients(stack: ExitStack, fleet: Fleet, storages: list[str]) -> Clients:
    """As ClickHouse does: writes a temporary directory, renames it, and synchronizes its parent."""

    def make_client(table: Path) -> Client:
        def write_part(part: str, files: dict[str, bytes]) -> None:
            staging = table / f"tmp_{part}"
            staging.mkdir()
            for path, data in files.items():
                (staging / path).write_bytes(data)
            staging.rename(table / part)
            os.fsync(descriptor)

        table.mkdir()
        descriptor = os.open(table, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        return make_file_client(
            "mount", write_part, lambda part, path: (table / part / path).read_bytes()
        )

    return {
        "pool": make_client(start_writer(fleet.cluster, "mount", mount=True).mount / "mount"),
        "local": make_client(fleet.cluster.directory / "local-table"),
    }


def make_sql_client(writer: ClickHouseClient, receiver: ClickHouseClient, table: str) -> Client:
    shape = SHAPES["44kb"]
    shape.create_table(writer, table)
    return Client(
        lambda index: shape.insert_rows(receiver, table, index * shape.row_count),
        lambda count: shape.verify_rows(writer, table, count),
    )


def start_sql_clients(stack: ExitStack, fleet: Fleet, storages: list[str]) -> Clients:
    variants = stack.enter_context(start_variants(fleet, *storages, has_follower=True))
    return {one.name: make_sql_client(one.server, one.server, "d.t") for one in variants}


def start_endpoint_clients(stack: ExitStack, fleet: Fleet, storages: list[str]) -> Clients:
    """The follower's endpoint forwards the insert to the writer."""
    writer = fleet.create_server("endpoint", has_sql_endpoint=True)
    reader = fleet.create_server("endpoint-follower", follow=["endpoint"], has_sql_endpoint=True)
    map_in_parallel(Server.restart_with_member, [writer, reader])
    client = make_sql_client(writer, reader.endpoint, "forwarded")
    wait_until(lambda: reader.fetch_value("EXISTS TABLE forwarded"), "the reader has the table")
    return {"pool": client}


INTERFACES = {
    "api": start_api_clients,
    "gateway": start_gateway_clients,
    "mount": start_mount_clients,
    "sql": start_sql_clients,
    "endpoint": start_endpoint_clients,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interfaces", nargs="*", choices=list(INTERFACES), help="default: all")
    parser.add_argument("--storage", choices=STORAGES, action="append", help="default: all")
    parser.add_argument("--samples", type=int, default=100)
    options = parser.parse_args()
    storages = options.storage or STORAGES
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = stack.enter_context(Fleet(stack.enter_context(Cluster(directory, latency="s3"))))
        clients = {
            f"{interface} {storage}": client
            for interface in options.interfaces or INTERFACES
            for storage, client in INTERFACES[interface](stack, fleet, storages).items()
            if storage in storages
        }
        latencies: dict[str, list[float]] = {label: [] for label in clients}
        # The first insert opens the connections, and claims the table's name.
        for index in range(1 + options.samples):
            for label, client in clients.items():
                time.sleep(random.uniform(0, MAX_PAUSE_SECONDS))
                latencies[label].append(time_call(client.insert, index))
        for label, client in clients.items():
            client.verify(1 + options.samples)
            first_latency, *samples = latencies[label]
            report = summarize_latencies(samples, ranks=(50, 90, 99))
            print_report(label, report | {"first_ms": 1e3 * first_latency})


if __name__ == "__main__":
    main()
