"""Measures how long after an insert's acknowledgement a read-only ClickHouse counts its rows.

Both sides use an `s3_plain_rewritable` disk that the reader refreshes every second, and run at the
same time on one emulator with the `s3` profile: directly on the emulator, and through the gateways
of a writer and its follower. Prints one JSON line per side.
"""

import argparse
import json
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_clickhouse import SHAPES, summarize_latencies

from harness import BUCKET, Cluster, wait_until
from harness.clickhouse import ClickHouse
from harness.s3_endpoint import S3Endpoint

POLL_SECONDS = 0.005


def measure_lags(
    directory: Path, writer_endpoint: S3Endpoint, reader_endpoint: S3Endpoint, insert_count: int
) -> list[float]:
    shape = SHAPES["compact"]
    columns, path = shape.define_columns(), f"{BUCKET}/table"
    generator = random.Random(1)
    lags = []
    with ClickHouse(directory / "writer") as writer, ClickHouse(directory / "reader") as reader:
        writer.create_table("db.t", columns, writer_endpoint, path, "s3_plain_rewritable")
        client = reader_endpoint.make_client()
        wait_until(
            lambda: client.list_objects_v2(Bucket=BUCKET, Prefix="table/__root/")["KeyCount"] > 0,
            "the reader's endpoint has the table",
        )
        reader.create_table(
            "db.t", columns, reader_endpoint, path, "s3_plain_rewritable", is_read_only=True
        )
        for index in range(insert_count):
            # Otherwise every insert would have the same phase in the refresh interval.
            time.sleep(generator.random())
            writer.run_query(f"INSERT INTO db.t {shape.select_rows(index)}")
            start_time = time.monotonic()
            expected_count = (index + 1) * shape.row_count
            while int(reader.run_query("SELECT count() FROM db.t")[0][0]) != expected_count:
                time.sleep(POLL_SECONDS)
            lags.append(time.monotonic() - start_time)
        shape.verify_rows(reader, "db.t", insert_count)
    return lags


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--insert-count", type=int, default=100)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), latency="s3") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        (writer,), (follower,) = cluster.start_fleet(1, 1, gateway=True)
        store = S3Endpoint.from_store(cluster.store, "direct")
        endpoints = {
            "direct": (store, store),
            "gateway": (S3Endpoint.from_gateway(writer), S3Endpoint.from_gateway(follower)),
        }
        results = {
            side: executor.submit(measure_lags, Path(directory) / side, *pair, options.insert_count)
            for side, pair in endpoints.items()
        }
        for side, lags in results.items():
            print(json.dumps({"side": side} | summarize_latencies(lags.result())))


if __name__ == "__main__":
    main()
