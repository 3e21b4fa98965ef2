"""Scenarios that count the commits of a writer's statements, and the loads of a follower."""

import functools
from collections.abc import Callable

from common.fleet import fetch_metrics, sum_samples
from data_path.measurement import Report, run_closed_loop, summarize_latencies

from database.reports import Reports, sum_cpu_seconds
from database.shapes import SHAPES
from database.storage_variants import StorageVariant, start_variants, suspend_latency, time_call
from harness import wait_until
from harness.clickhouse import ClickHouse, summarize_table
from harness.clickhouse_fleet import Fleet, Server


def fetch_counters(server: ClickHouse) -> Report:
    if not isinstance(server, Server):
        return {}
    metrics = fetch_metrics(server.member)
    names = ["head_writes", "mount_calls"]
    return {name: sum_samples(metrics, f"{name}_total") for name in names}


def measure_insert_commits(
    fleet: Fleet, scale: float, client_count: int, insert_count: int, clauses: str = ""
) -> Reports:
    """Inserts of 44 KB into one table with `clauses`. Counts are per insert, and include merges."""
    shape, insert_count = SHAPES["44kb"], max(client_count, round(insert_count * scale))

    def measure_variant(variant: StorageVariant) -> Report:
        server, latencies = variant.server, []
        shape.create_table(server, "d.t", clauses)
        shape.insert_rows(server, "d.t", 0)

        def insert_rows(index: int) -> None:
            first_id = (index + 1) * shape.row_count
            latencies.append(time_call(shape.insert_rows, server, "d.t", first_id))

        initial_counters = fetch_counters(server)
        seconds = time_call(run_closed_loop, insert_rows, insert_count, client_count)
        counters = fetch_counters(server)
        shape.verify_rows(server, "d.t", insert_count + 1)
        return (
            {"inserts_per_second": insert_count / seconds}
            | summarize_latencies(latencies)
            | {
                name: (count - initial_counters[name]) / insert_count
                for name, count in counters.items()
            }
        )

    with start_variants(fleet, "pool", "s3_cached", "local") as variants:
        return {variant.name: measure_variant(variant) for variant in variants}


def measure_follower_loads(fleet: Fleet, scale: float) -> Reports:
    """What each statement costs a follower, for a table of 1,000 parts in 100 partitions."""
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    count_loads = "SELECT sum(value) FROM system.events WHERE event = 'LoadedDataParts'"
    count_empty_parts = "SELECT count() FROM system.parts WHERE active AND rows = 0"

    def wait_for_reader() -> None:
        writer.run_query("SYSTEM START CLEANUP")
        wait_until(lambda: not writer.fetch_value(count_empty_parts), "no empty part", timeout=120)
        # The follower loads this part after all earlier changes.
        writer.run_query("INSERT INTO d.t (id, day) VALUES (0, '2100-01-01')")
        expected = summarize_table(writer, "d.t")
        wait_until(lambda: reader.fetch_value("EXISTS TABLE d.t"), "the reader has the table")
        wait_until(lambda: summarize_table(reader, "d.t") == expected, "equal rows", interval=0.5)

    def measure_statement(command: str) -> Report:
        initial_count = reader.fetch_value(count_loads)
        initial_seconds = sum_cpu_seconds([reader, reader.member])
        writer.run_query(f"ALTER TABLE d.t {command} SETTINGS mutations_sync = 1")
        wait_for_reader()
        return {
            "loaded_parts": reader.fetch_value(count_loads) - initial_count - 1,
            "cpu_seconds": sum_cpu_seconds([reader, reader.member]) - initial_seconds,
        }

    with suspend_latency(fleet.cluster.emulator):
        writer.run_query("CREATE DATABASE d")
        writer.run_query(
            "CREATE TABLE d.t (id UInt64, day Date, value UInt64) PARTITION BY day ORDER BY id"
            " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 1"
        )
        for _ in range(max(2, round(10 * scale))):
            writer.run_query(
                "INSERT INTO d.t SELECT number, toDate('2000-01-01') + number, 0 FROM numbers(100)"
            )
        wait_for_reader()
    return {
        "update": measure_statement("UPDATE value = 1 WHERE 1"),
        "drop_partition": measure_statement("DROP PARTITION '2000-01-01'"),
        "add_column": measure_statement("ADD COLUMN added UInt8"),
    }


COMMIT_SCENARIOS: dict[str, Callable[[Fleet, float], Reports]] = {
    name: functools.partial(
        measure_insert_commits, client_count=client_count, insert_count=count, clauses=clauses
    )
    for name, client_count, count, clauses in [
        ("partitioned_insert", 1, 20, "PARTITION BY id % 30"),
        ("concurrent_inserts", 16, 1000, ""),
        ("concurrent_inserts_64", 64, 3000, ""),
        ("deduplicated_inserts", 16, 100, "SETTINGS non_replicated_deduplication_window = 100"),
    ]
} | {"follower_loads": measure_follower_loads}
