"""Compares requests through the SQL endpoint with direct ones, one line for each kind."""

import argparse
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import urllib3
from common.reports import print_report

from harness import Cluster, map_in_parallel, wait_until
from harness.clickhouse_fleet import Fleet, Server

CONNECTIONS = urllib3.PoolManager(retries=False, timeout=300)
ROW_SIZE = 250
ROW_COUNT = 240_000


def post_request(url: str, body: bytes, query: str = "") -> bytes:
    response = CONNECTIONS.request("POST", f"{url}/?{query}", body=body)
    if response.status != 200:
        raise RuntimeError(f"status={response.status}: {response.data[:500]!r}")
    return response.data


def compare_latencies(
    name: str,
    urls: dict[str, str],
    sample_count: int,
    send_request: Callable[[str], object],
    prepare_request: Callable[[], object] = lambda: None,
) -> None:
    """Alternates between `urls`, and times only `send_request`."""
    samples: dict[str, list[float]] = {variant: [] for variant in urls}
    for _ in range(sample_count):
        for variant, url in urls.items():
            prepare_request()
            start_time = time.perf_counter()
            send_request(url)
            samples[variant].append((time.perf_counter() - start_time) * 1e3)
    direct_ms = statistics.median(samples["direct"])
    for variant, times in samples.items():
        p50_ms = statistics.median(times)
        print_report(
            f"{name} {variant}",
            p50_ms=p50_ms,
            max_ms=max(times),
            added_ms=p50_ms - direct_ms,
            rate_percent=100 * direct_ms / p50_ms,
        )


def measure_reads(writer: Server, reader: Server, sample_count: int) -> None:
    row_count = 0

    def insert_row() -> None:
        nonlocal row_count
        writer.run_query("INSERT INTO t VALUES ('')")
        row_count += 1

    def read_consistently(url: str) -> None:
        query = "select_sequential_consistency=1" if url == reader.endpoint.url else ""
        if int(post_request(url, b"SELECT count() FROM t", query)) != row_count:
            raise AssertionError(f"url={url} has answered with fewer than {row_count} rows")

    def select_constant(url: str) -> None:
        post_request(url, b"SELECT 1")

    urls = {"direct": reader.url, "endpoint": reader.endpoint.url}
    compare_latencies("local_query", urls, 10 * sample_count, select_constant)
    urls = {"direct": writer.url, "endpoint": reader.endpoint.url}
    compare_latencies("consistent_idle", urls, 10 * sample_count, read_consistently)
    compare_latencies("consistent_after_insert", urls, sample_count, read_consistently, insert_row)
    reader.kill()
    compare_latencies("forwarded_query", urls, 10 * sample_count, select_constant)


def measure_inserts(writer: Server, reader: Server, sample_count: int) -> None:
    body = bytearray()

    def generate_rows() -> None:
        body[:] = b"INSERT INTO default.large FORMAT RowBinary\n" + os.urandom(ROW_COUNT * ROW_SIZE)

    urls = {"direct": writer.url, "endpoint": reader.endpoint.url}
    compare_latencies(
        "insert_60mb", urls, sample_count, lambda url: post_request(url, bytes(body)), generate_rows
    )
    if writer.fetch_value("SELECT count() FROM large") != len(urls) * sample_count * ROW_COUNT:
        raise AssertionError("the table lacks inserted rows")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=40)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), latency="s3") as cluster,
        Fleet(cluster) as fleet,
    ):
        writer = fleet.create_server("writer", has_sql_endpoint=True)
        reader = fleet.create_server("reader", follow=["writer"], has_sql_endpoint=True)
        map_in_parallel(Server.restart_with_member, fleet.servers)
        writer.run_query("CREATE TABLE t (text String) ORDER BY ()")
        writer.run_query(f"CREATE TABLE large (text FixedString({ROW_SIZE})) ORDER BY ()")
        writer.run_query("SYSTEM STOP MERGES large")
        wait_until(lambda: reader.member.is_ready("read"), "the reader is ready")
        measure_inserts(writer, reader, options.samples // 4)
        measure_reads(writer, reader, options.samples)


if __name__ == "__main__":
    main()
