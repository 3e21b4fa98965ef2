"""Scenarios that depend on the disk cache: merges of fresh parts, and cold and cached queries."""

import itertools
import os
import random
import statistics
import time
from pathlib import Path

from common.measurement import Report
from common.reports import sum_cpu_seconds

from database.shapes import Shape, format_value
from database.storage_variants import StorageVariant, start_variants, time_call
from harness.clickhouse_fleet import Fleet, Server

CACHED_VARIANTS = ("pool", "s3_cached", "local")
QUERIES_PER_ROUND = 20
NO_BACKGROUND_MERGES = "SETTINGS max_bytes_to_merge_at_max_space_in_pool=1"


def read_counters(variant: StorageVariant) -> Report:
    server = variant.server
    return {
        "gets": variant.count_requests("GET"),
        "puts": variant.count_requests("PUT"),
        "downloaded_mb": variant.fleet.cluster.emulator.get_statistics()["bytes_sent"] / 1e6,
        "member_cpu_s": sum_cpu_seconds([server.member] if isinstance(server, Server) else []),
    }


def subtract_counters(variant: StorageVariant, initial_counters: Report, prefix: str) -> Report:
    return {
        f"{prefix}_{name}": value - initial_counters[name]
        for name, value in read_counters(variant).items()
    }


def measure_fresh_merge(fleet: Fleet, scale: float, shape: Shape) -> dict[str, Report]:
    """Eight inserts, and then their merge. Counters are totals."""
    part_count = round(8 * scale)

    def measure_variant(variant: StorageVariant) -> Report:
        server = variant.server
        shape.create_table(server, "d.t", NO_BACKGROUND_MERGES)
        counters = read_counters(variant)
        latencies = [
            time_call(shape.insert_rows, server, "d.t", index * shape.row_count)
            for index in range(part_count)
        ]
        report = subtract_counters(variant, counters, "insert")
        report["insert_p50_ms"] = 1e3 * statistics.median(latencies)
        counters = read_counters(variant)
        seconds = time_call(server.run_query, "OPTIMIZE TABLE d.t FINAL")
        report |= subtract_counters(variant, counters, "merge")
        report["merge_mb_per_s"] = part_count * shape.get_insert_size() / 1e6 / seconds
        shape.verify_rows(server, "d.t", part_count)
        return report

    with start_variants(fleet, *CACHED_VARIANTS) as variants:
        return {variant.name: measure_variant(variant) for variant in variants}


def drop_page_cache(directory: Path) -> None:
    for path in directory.rglob("*.bin"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_cached_queries(fleet: Fleet, scale: float) -> dict[str, Report]:
    """A cold query of 3 of 10 columns, a scan, and point queries that miss a mount's page cache."""
    shape, part_count, query_count = Shape(10, 1_500_000), 12, round(400 * scale)

    def query_row(variant: StorageVariant, generator: random.Random) -> None:
        row_id = generator.randrange(part_count * shape.row_count)
        column_index = generator.randrange(1, shape.column_count)
        is_right = f"c{column_index} = {format_value(column_index)}"
        if variant.server.fetch_value(f"SELECT {is_right} FROM d.t WHERE id = {row_id}") != 1:
            raise AssertionError(f"variant={variant.name} has a wrong value at id={row_id}")

    def measure_scans(variant: StorageVariant) -> Report:
        server = variant.server
        shape.create_table(server, "d.t", NO_BACKGROUND_MERGES)
        for index in range(part_count):
            shape.insert_rows(server, "d.t", index * shape.row_count)
        variant.clear_caches()
        report: Report = {}
        for name, columns in [
            ("three_columns", "sum(c1), sum(c2), sum(c3)"),
            ("scan", "* APPLY sum"),
            ("second_scan", "* APPLY sum"),
        ]:
            counters = read_counters(variant)
            report[f"{name}_ms"] = 1e3 * time_call(server.run_query, f"SELECT {columns} FROM d.t")
            time.sleep(0.5)
            figure = f"{name}_downloaded_mb"
            report[figure] = subtract_counters(variant, counters, name)[figure]
            if isinstance(server, Server):
                drop_page_cache(server.member.mount)
        return report

    with start_variants(fleet, *CACHED_VARIANTS) as variants:
        reports = {variant.name: measure_scans(variant) for variant in variants}
        seconds = dict.fromkeys(reports, 0.0)
        # The variants alternate, because a machine's speed drifts by more than they differ.
        for first_seed in range(0, query_count, QUERIES_PER_ROUND):
            seeds = range(first_seed, query_count)[:QUERIES_PER_ROUND]
            for variant, seed in itertools.product(variants, seeds):
                seconds[variant.name] += time_call(query_row, variant, random.Random(seed))
    for name, report in reports.items():
        report["point_queries_per_s"] = query_count / seconds[name]
    return reports
