"""Small statements on a writer with a follower, and on ClickHouse's own `s3` disk.

`head_writes` and `mount_calls` are the writer's, per statement, and include the merges.
"""

import functools
import itertools
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

from common.fleet import fetch_metrics, sum_samples
from common.measurement import Report, run_open_loop, summarize_latencies
from common.reports import Reports

from database.shapes import SHAPES
from database.storage_variants import StorageVariant, start_variants, suspend_latency, time_call
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouse, ClickHouseError, summarize_table
from harness.clickhouse_fleet import Fleet, Server

SHAPE = SHAPES["44kb"]
VARIANTS = ("pool", "s3")
DEDUPLICATION_CLAUSE = "SETTINGS non_replicated_deduplication_window = 1000"
POINT_QUERY = "SELECT max(c1) FROM d.t WHERE id = 5"


@dataclass(frozen=True)
class InsertLoad:
    """Clients that insert 44 KB at a time into one table, in a closed loop."""

    client_count: int
    clauses: str = ""
    """Of the table, and of the views' targets."""
    engine: str = "MergeTree"
    view_count: int = 0
    has_queries: bool = False
    has_deletes: bool = False
    seconds: float = 10
    variants: tuple[str, ...] = VARIANTS


def fetch_counters(server: ClickHouse) -> Report:
    if not isinstance(server, Server):
        return {}
    metrics = fetch_metrics(server.member)
    names = ["head_writes", "mount_calls"]
    return {name: sum_samples(metrics, f"{name}_total") for name in names}


def fetch_mean_counters(server: ClickHouse, initial: Report, statement_count: int) -> Report:
    counters = fetch_counters(server)
    return {name: (count - initial[name]) / statement_count for name, count in counters.items()}


def verify_follower(variant: StorageVariant, table: str) -> None:
    if follower := variant.follower:
        expected = summarize_table(variant.server, table)
        wait_until(lambda: follower.fetch_value(f"EXISTS TABLE {table}"), "the follower's table")
        wait_until(lambda: summarize_table(follower, table) == expected, "equal rows", interval=0.2)


def run_with_background_loops(
    measure: Callable[[], Report], loops: dict[str, tuple[Callable[[], object], float]]
) -> Report:
    """Adds the latencies of `loops`, which has a function and its pause in seconds by name."""
    is_finished = threading.Event()

    def run_loop(name: str, function: Callable[[], object], pause: float) -> Report:
        latencies = [time_call(function)]
        while not is_finished.wait(pause):
            latencies.append(time_call(function))
        return summarize_latencies(latencies, f"{name}_") | {f"{name}_max_ms": 1e3 * max(latencies)}

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_loop, name, *loop) for name, loop in loops.items()]
        try:
            report = measure()
        finally:
            is_finished.set()
    for future in futures:
        report |= future.result()
    return report


def measure_insert_load(variant: StorageVariant, load: InsertLoad, seconds: float) -> Report:
    server, latencies = variant.server, []
    targets = [f"d.target_{index}" for index in range(load.view_count)]
    with suspend_latency(variant.fleet.cluster.emulator):
        server.run_query(
            f"CREATE TABLE d.t ({SHAPE.format_columns()}) ENGINE = {load.engine} ORDER BY id"
            f" {load.clauses}"
        )
        for target in targets:
            server.run_query(f"CREATE TABLE {target} (id UInt64) ORDER BY id {load.clauses}")
            server.run_query(
                f"CREATE MATERIALIZED VIEW {target}_view TO {target} AS SELECT id FROM d.t"
            )
    insert_indexes = itertools.count()
    deleted_ids: list[int] = []

    def insert_rows() -> None:
        first_id = next(insert_indexes) * SHAPE.row_count
        SHAPE.insert_rows(server, "d.t", first_id, has_token=DEDUPLICATION_CLAUSE in load.clauses)

    def delete_row() -> None:
        deleted_ids.append(len(deleted_ids) + 10)
        server.run_query(f"DELETE FROM d.t WHERE id = {deleted_ids[-1]}")

    def run_clients() -> Report:
        initial_counters, start_time = fetch_counters(server), time.monotonic()

        def run_client(_: int) -> None:
            while time.monotonic() < start_time + seconds:
                latencies.append(time_call(insert_rows))

        map_in_parallel(run_client, range(load.client_count), thread_count=load.client_count)
        return (
            {"inserts_per_second": len(latencies) / (time.monotonic() - start_time)}
            | summarize_latencies(latencies)
            | fetch_mean_counters(server, initial_counters, len(latencies))
        )

    # The first insert also opens the connections.
    insert_rows()
    verify_follower(variant, "d.t")
    loops: dict[str, tuple[Callable[[], object], float]] = {}
    if load.has_queries:
        loops["select"] = (lambda: server.run_query(POINT_QUERY), 0.02)
    if load.has_deletes:
        loops["delete"] = (delete_row, 2)
    report = run_with_background_loops(run_clients, loops)

    insert_count = len(latencies) + 1
    SHAPE.verify_rows(server, "d.t", insert_count, f"id NOT IN {[-1, *deleted_ids]}")
    for target in targets:
        if server.fetch_value(f"SELECT count() FROM {target}") != insert_count * SHAPE.row_count:
            raise AssertionError(f"table={target} lacks rows of insert_count={insert_count}")
    for table in ["d.t", *targets]:
        verify_follower(variant, table)
    return report


def measure_inserts(
    fleet: Fleet, scale: float, variant_names: Sequence[str] = (), *, load: InsertLoad
) -> Reports:
    with start_variants(fleet, *variant_names or load.variants, has_follower=True) as variants:
        return {
            variant.name: measure_insert_load(variant, load, load.seconds * scale)
            for variant in variants
        }


def measure_deletes(fleet: Fleet, scale: float, variant_names: Sequence[str] = VARIANTS) -> Reports:
    """Each DELETE changes all 100 parts of a table."""
    delete_count = max(1, round(3 * scale))

    def measure_variant(variant: StorageVariant) -> Report:
        server = variant.server
        with suspend_latency(fleet.cluster.emulator):
            SHAPE.create_table(server, "d.t", "PARTITION BY id % 100")
            SHAPE.insert_rows(server, "d.t", 0)
            verify_follower(variant, "d.t")

        def run_deletes() -> Report:
            initial_counters = fetch_counters(server)
            latencies = [
                time_call(server.run_query, f"DELETE FROM d.t WHERE intDiv(id, 100) = {index + 1}")
                for index in range(delete_count)
            ]
            return summarize_latencies(latencies) | fetch_mean_counters(
                server, initial_counters, delete_count
            )

        report = run_with_background_loops(
            run_deletes, {"select": (lambda: server.run_query(POINT_QUERY), 0.02)}
        )
        SHAPE.verify_rows(server, "d.t", 1, f"intDiv(id, 100) NOT BETWEEN 1 AND {delete_count}")
        verify_follower(variant, "d.t")
        return report

    with start_variants(fleet, *variant_names, has_follower=True) as variants:
        return {variant.name: measure_variant(variant) for variant in variants}


def measure_storm(fleet: Fleet, scale: float, variant_names: Sequence[str] = VARIANTS) -> Reports:
    """8 inserts a second, open loop, while the store answers 80% of requests with 503 for 40 s."""
    rate, seconds, emulator = 8, 40 * scale, fleet.cluster.emulator

    def measure_variant(variant: StorageVariant) -> Report:
        acknowledged_indexes = set()

        def insert_rows(index: int) -> None:
            try:
                SHAPE.insert_rows(variant.server, "d.t", index * SHAPE.row_count)
            except ClickHouseError:
                return
            acknowledged_indexes.add(index)

        latencies = run_open_loop(insert_rows, round(rate * seconds), rate)
        is_storm_over.wait()
        query = f"SELECT DISTINCT intDiv(id, {SHAPE.row_count}) FROM d.t"
        stored_indexes = {index for [index] in variant.server.run_query(query)}
        if lost_indexes := acknowledged_indexes - stored_indexes:
            raise AssertionError(f"variant={variant.name} has lost inserts={lost_indexes}")
        failed_percent = 100 * (1 - len(acknowledged_indexes) / len(latencies))
        return {"failed_percent": failed_percent} | summarize_latencies(latencies)

    is_storm_over = threading.Event()
    with (
        start_variants(fleet, *variant_names, has_follower=True) as variants,
        ThreadPoolExecutor() as executor,
    ):
        for variant in variants:
            SHAPE.create_table(variant.server, "d.t")
            verify_follower(variant, "d.t")
        try:
            with emulator.inject_fault("throttle", probability=0.8):
                futures = {
                    variant.name: executor.submit(measure_variant, variant) for variant in variants
                }
                time.sleep(seconds)
        finally:
            is_storm_over.set()
        return {name: future.result() for name, future in futures.items()}


INSERT_LOADS = {
    "inserts_1": InsertLoad(1),
    "inserts_16": InsertLoad(16),
    "inserts_64": InsertLoad(64),
    # Its inserts are numbered in the order of their commits.
    "replacing_inserts_16": InsertLoad(16, engine="ReplacingMergeTree"),
    "replacing_inserts_64": InsertLoad(64, engine="ReplacingMergeTree"),
    "partitioned_inserts": InsertLoad(1, "PARTITION BY id % 30"),
    "views": InsertLoad(1, view_count=10),
    "deduplicated_inserts_1": InsertLoad(1, DEDUPLICATION_CLAUSE),
    "deduplicated_inserts_16": InsertLoad(16, DEDUPLICATION_CLAUSE, has_queries=True),
    "deferred_deduplication_16": InsertLoad(
        16, DEDUPLICATION_CLAUSE, has_queries=True, variants=("pool_deferred",)
    ),
    "pipeline": InsertLoad(
        4, DEDUPLICATION_CLAUSE, view_count=3, has_queries=True, has_deletes=True, seconds=15
    ),
}
INSERT_LOADS["deferred_pipeline"] = replace(INSERT_LOADS["pipeline"], variants=("pool_deferred",))
STATEMENT_SCENARIOS: dict[str, Callable[..., Reports]] = {
    **{name: functools.partial(measure_inserts, load=load) for name, load in INSERT_LOADS.items()},
    "deletes": measure_deletes,
    "storm": measure_storm,
}
