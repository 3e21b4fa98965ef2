"""Each scenario measures one figure on several variants, which take turns on one emulator."""

import functools
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Callable

from common.measurement import Report, summarize_latencies
from common.reports import Reports

from database.cache_scenarios import measure_cached_queries, measure_fresh_merge
from database.follower_loads import measure_follower_loads
from database.shapes import SHAPES, Shape
from database.statements import STATEMENT_SCENARIOS
from database.storage_variants import StorageVariant, start_variants, suspend_latency, time_call
from database.warm_start import measure_warm_start
from harness import BUCKET, map_in_parallel, wait_until
from harness.clickhouse import ClickHouse, format_s3_settings
from harness.clickhouse_fleet import Fleet, Server
from harness.s3_endpoint import S3Endpoint

# Long enough for the requests that follow an acknowledgement, which count towards its insert.
SETTLING_SECONDS = 0.5
WRITABLE_VARIANTS = ("pool", "s3", "s3_plain_rewritable")


def measure_inserts(fleet: Fleet, scale: float, shape: Shape, insert_count: int) -> Reports:
    insert_count = round(insert_count * scale)
    latencies = defaultdict(list)
    with start_variants(fleet, *WRITABLE_VARIANTS, has_follower=True) as variants:
        for variant in variants:
            shape.create_table(variant.server, "d.t")
            variant.server.run_query("SYSTEM STOP MERGES d.t")
            # The first insert also opens the connections.
            shape.insert_rows(variant.server, "d.t", 0)
        time.sleep(SETTLING_SECONDS)
        initial_counts = {variant.name: variant.count_requests("PUT") for variant in variants}
        for index in range(1, insert_count + 1):
            for variant in variants:
                seconds = time_call(
                    shape.insert_rows, variant.server, "d.t", index * shape.row_count
                )
                latencies[variant.name].append(seconds)
        reports = {
            variant.name: summarize_latencies(latencies[variant.name])
            | {
                "put_count": (variant.count_requests("PUT") - initial_counts[variant.name])
                / insert_count
            }
            for variant in variants
        }
        map_in_parallel(
            lambda variant: shape.verify_rows(variant.server, "d.t", insert_count + 1), variants
        )
    return reports


def measure_queries(fleet: Fleet, scale: float) -> Reports:
    """The table has 13 parts of 40 MB. A figure is a median."""
    shape, part_count = Shape(10, 1_000_000), 13
    queries = {
        "scan": "SELECT * APPLY sum FROM d.t",
        "pread_scan": "SELECT * APPLY sum FROM d.t SETTINGS local_filesystem_read_method = 'pread'",
        "column": "SELECT sum(c5) FROM d.t",
        "range": "SELECT * APPLY sum FROM d.t WHERE id BETWEEN 5400000 AND 5410000",
    }
    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))

    def fill_table(variant: StorageVariant) -> None:
        shape.create_table(
            variant.server, "d.t", "SETTINGS max_bytes_to_merge_at_max_space_in_pool=1"
        )
        for index in range(part_count):
            shape.insert_rows(variant.server, "d.t", index * shape.row_count)

    with start_variants(fleet, "pool", "s3", "s3_cached", "local") as variants:
        map_in_parallel(fill_table, variants)
        for name, query in [*queries.items()] * max(1, round(3 * scale)):
            expected = variants[-1].server.run_query(query)
            for variant in variants:
                variant.clear_caches()
                variant.server.run_query("SELECT sum(number) FROM numbers(10)")
                for temperature in ["cold"] + ["warm"] * (1 if variant.name == "s3" else 9):
                    start_time = time.monotonic()
                    if variant.server.run_query(query) != expected:
                        raise AssertionError(
                            f"variant={variant.name} answered query={name} wrongly"
                        )
                    milliseconds = 1e3 * (time.monotonic() - start_time)
                    samples[variant.name][f"{temperature}_{name}_ms"].append(milliseconds)
    return {
        variant: {figure: statistics.median(values) for figure, values in figures.items()}
        for variant, figures in samples.items()
    }


def measure_lags(writer: ClickHouse, reader: ClickHouse, insert_count: int) -> Report:
    shape, generator, lags = SHAPES["44kb"], random.Random(1), []
    wait_until(lambda: reader.fetch_value("EXISTS TABLE d.t"), "the reader has the table")
    for index in range(insert_count):
        # Otherwise every insert would have the same phase in a refresh interval.
        time.sleep(generator.random())
        shape.insert_rows(writer, "d.t", index * shape.row_count)
        start_time = time.monotonic()
        while reader.fetch_value("SELECT count() FROM d.t") != (index + 1) * shape.row_count:
            time.sleep(0.005)
        lags.append(time.monotonic() - start_time)
    shape.verify_rows(reader, "d.t", insert_count)
    return summarize_latencies(lags)


def measure_replica_lag(fleet: Fleet, scale: float) -> Reports:
    """From an insert's acknowledgement until a reader counts its rows."""
    shape, directory = SHAPES["44kb"], fleet.cluster.directory
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    writer.run_query("CREATE DATABASE d")
    shape.create_table(writer, "d.t")
    with ClickHouse(directory / "direct") as direct, ClickHouse(directory / "replica") as replica:
        for server in [direct, replica]:
            endpoint = S3Endpoint.from_store(fleet.cluster.store, server.directory.name)
            settings = format_s3_settings(
                endpoint, f"{BUCKET}/t", "s3_plain_rewritable", is_read_only=server is replica
            )
            server.run_query("CREATE DATABASE d")
            shape.create_table(server, "d.t", settings)
        pairs: list[tuple[ClickHouse, ClickHouse]] = [(writer, reader), (direct, replica)]
        reports = map_in_parallel(lambda pair: measure_lags(*pair, round(100 * scale)), pairs)
    return dict(zip(["pool", "s3_plain_rewritable"], reports, strict=True))


def measure_startup(fleet: Fleet, scale: float) -> Reports:
    """Until a server counts the rows of 1,000 tables of 4 parts.

    The pool's servers start on an empty disk. The direct ones need theirs, for the definitions.
    """
    shape, table_count, part_count = SHAPES["44kb"], round(1000 * scale), 4
    query = "SELECT sum(total_rows) FROM system.tables WHERE database = 'd'"
    row_count = table_count * part_count * shape.row_count

    def fill_table(variant: StorageVariant, index: int) -> None:
        table = f"d.t{index}"
        shape.create_table(
            variant.server, table, "SETTINGS max_bytes_to_merge_at_max_space_in_pool=1"
        )
        for part_index in range(index * part_count, (index + 1) * part_count):
            shape.insert_rows(variant.server, table, part_index * shape.row_count)

    def fill_tables(variant: StorageVariant) -> None:
        map_in_parallel(functools.partial(fill_table, variant), range(table_count), thread_count=64)

    def measure_variant(variant: StorageVariant) -> Report:
        server = variant.server
        if isinstance(server, Server):
            server.stop_with_member()
            server.member.erase_disk()
            server.erase_disk()
        server.kill()
        initial_count, start_time = variant.count_requests("GET"), time.monotonic()
        (server.restart_with_member if isinstance(server, Server) else server.restart)()
        wait_until(lambda: server.fetch_value(query) == row_count, "every table is loaded")
        seconds = time.monotonic() - start_time
        return {"seconds": seconds, "get_count": variant.count_requests("GET") - initial_count}

    with start_variants(fleet, *WRITABLE_VARIANTS) as variants:
        with suspend_latency(fleet.cluster.emulator):
            map_in_parallel(fill_tables, variants)
        reader = StorageVariant(
            "pool_reader", fleet.create_server("pool_reader", follow=["pool"]), fleet
        )
        return {variant.name: measure_variant(variant) for variant in [*variants, reader]}


SCENARIOS: dict[str, Callable[[Fleet, float], Reports]] = {
    "insert_44kb": functools.partial(measure_inserts, shape=SHAPES["44kb"], insert_count=200),
    "insert_2mb": functools.partial(measure_inserts, shape=SHAPES["2mb"], insert_count=200),
    "insert_39mb": functools.partial(measure_inserts, shape=SHAPES["39mb"], insert_count=60),
    "merge_100_columns": functools.partial(measure_fresh_merge, shape=Shape(100, 150_000)),
    "merge_10_columns": functools.partial(measure_fresh_merge, shape=Shape(10, 1_500_000)),
    **STATEMENT_SCENARIOS,
    "follower_loads": measure_follower_loads,
    "queries": measure_queries,
    "cached_queries": measure_cached_queries,
    "replica_lag": measure_replica_lag,
    "startup": measure_startup,
    "warm_start": measure_warm_start,
}
