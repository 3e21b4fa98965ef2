"""Compares ClickHouse inserts through the gateway with inserts directly on the emulator.

Both sides run in one run on one emulator with the `s3` profile, and take turns. Merges are stopped,
so that every PUT belongs to an insert. Prints one JSON line per disk type, part shape and side.
"""

import argparse
import json
import statistics
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import get_args

from harness import BUCKET, Cluster
from harness.clickhouse import DEFAULT_UPLOAD_THREAD_COUNT, ClickHouse, DiskType
from harness.s3_endpoint import S3Endpoint

# Long enough for the uploads that follow an acknowledgement, which count towards its insert.
SETTLING_SECONDS = 0.3


@dataclass(frozen=True)
class Shape:
    column_count: int
    row_count: int
    default_insert_count: int

    def define_columns(self) -> str:
        return ", ".join(
            ["id UInt64", *(f"c{index} UInt32" for index in range(1, self.column_count))]
        )

    def select_rows(self, first_insert: int, insert_count: int = 1) -> str:
        values = (
            f"toUInt32(cityHash64(number, {index})) AS c{index}"
            for index in range(1, self.column_count)
        )
        source = f"numbers({first_insert * self.row_count}, {insert_count * self.row_count})"
        return f"SELECT number AS id, {', '.join(values)} FROM {source}"

    def verify_rows(self, server: ClickHouse, table: str, insert_count: int) -> None:
        checksum = "SELECT count(), sum(cityHash64(*)) FROM"
        expected = server.run_query(f"{checksum} ({self.select_rows(0, insert_count)})")
        if (actual := server.run_query(f"{checksum} {table}")) != expected:
            raise AssertionError(f"table={table}: expected={expected}, actual={actual}")


SHAPES = {
    "compact": Shape(10, 1000, 300),
    "compact-2mb": Shape(10, 50_000, 300),
    "wide": Shape(100, 100_000, 100),
}


@dataclass
class Side:
    name: str
    endpoint: S3Endpoint
    bucket_access_key: str
    seconds: list[float] = field(default_factory=list)
    put_counts: list[int] = field(default_factory=list)


def count_puts(cluster: Cluster, side: Side) -> int:
    counts = cluster.emulator.get_statistics()["by_access_key"].get(side.bucket_access_key)
    return int(counts["requests"]["PUT"]) if counts else 0


def measure_inserts(
    cluster: Cluster, server: ClickHouse, disk_type: DiskType, shape: Shape, insert_count: int
) -> list[Side]:
    member = cluster.start_member("writer", gateway=True)
    sides = [
        Side("direct", S3Endpoint.from_store(cluster.store, "direct"), "direct"),
        Side("gateway", S3Endpoint.from_gateway(member), member.access_key),
    ]
    for side in sides:
        server.create_table(
            f"db.{side.name}", shape.define_columns(), side.endpoint, f"{BUCKET}/table", disk_type
        )
        server.run_query(f"SYSTEM STOP MERGES db.{side.name}")
        # The first insert also probes the disk and opens the connections.
        server.run_query(f"INSERT INTO db.{side.name} {shape.select_rows(0)}")
    for index in range(1, insert_count + 1):
        for side in sides:
            initial_put_count = count_puts(cluster, side)
            side.seconds.append(
                server.time_query(f"INSERT INTO db.{side.name} {shape.select_rows(index)}")
            )
            time.sleep(SETTLING_SECONDS if side.name == "gateway" else 0)
            side.put_counts.append(count_puts(cluster, side) - initial_put_count)
    for side in sides:
        shape.verify_rows(server, f"db.{side.name}", insert_count + 1)
    return sides


def summarize_latencies(seconds: list[float]) -> dict[str, object]:
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    return {"insert_count": len(seconds)} | {
        f"p{rank}_ms": round(1000 * percentiles[rank - 1]) for rank in (50, 90, 99)
    }


def summarize_side(side: Side) -> dict[str, object]:
    return {
        "side": side.name,
        "mean_put_count": round(statistics.mean(side.put_counts), 2),
        "max_put_count": max(side.put_counts),
    } | summarize_latencies(side.seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", choices=get_args(DiskType), action="append", help="default: both")
    parser.add_argument("--shape", choices=list(SHAPES), action="append", help="default: all")
    parser.add_argument("--insert-count", type=int, help="default: 300 compact, 100 wide")
    parser.add_argument("--upload-threads", type=int, default=DEFAULT_UPLOAD_THREAD_COUNT)
    options = parser.parse_args()
    for disk_type in options.disk or get_args(DiskType):
        for shape_name in options.shape or SHAPES:
            shape = SHAPES[shape_name]
            insert_count = options.insert_count or shape.default_insert_count
            with (
                tempfile.TemporaryDirectory() as directory,
                Cluster(Path(directory), latency="s3") as cluster,
                ClickHouse(Path(directory) / "clickhouse", options.upload_threads) as server,
            ):
                for side in measure_inserts(cluster, server, disk_type, shape, insert_count):
                    print(
                        json.dumps({"disk": disk_type, "shape": shape_name} | summarize_side(side)),
                        flush=True,
                    )


if __name__ == "__main__":
    main()
