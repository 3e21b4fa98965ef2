"""What following costs a reader: when idle, for each insert, and under steady load."""

import statistics
import time

import psutil

from scale.counters import Report, measure_cost, measure_memory
from scale.dataset import format_table, has_row_counts
from scale.scenario import Scenario, monitor_readiness
from scale.steady_load import SteadyLoad

IDLE_SECONDS = 10
INSERT_COUNT = 10
# Longer than the lag, so that the reader applies each insert separately.
INSERT_INTERVAL_SECONDS = 0.4
_PER_INSERT_COUNTERS = ("member_cpu_s", "clickhouse_cpu_s", "fuse_call_count")


def measure_idle_cost(scenario: Scenario) -> Report:
    scenario.wait_until_reader_is_idle()
    with (
        measure_cost(scenario.emulator, scenario.reader) as reader_cost,
        measure_cost(scenario.emulator, scenario.writer) as writer_cost,
    ):
        time.sleep(IDLE_SECONDS)
    report = {
        f"{role}_{process}_cores": cost[f"{process}_cpu_s"] / cost["seconds"]
        for role, cost in (("reader", reader_cost), ("writer", writer_cost))
        for process in ("member", "clickhouse")
    }
    report["writer_cores"] = report["writer_member_cores"] + report["writer_clickhouse_cores"]
    return report


def _measure_inserts(scenario: Scenario, table_index: int) -> Report:
    table, lags = format_table(table_index), []
    scenario.writer.run_query(f"SYSTEM STOP MERGES {table}")
    for _ in range(INSERT_COUNT // 2):
        scenario.dataset.insert_part(scenario.writer, table_index)
        lags.append(scenario.measure_lag(table) or scenario.options.timeout)
    with (
        measure_cost(scenario.emulator, scenario.writer) as writer_cost,
        measure_cost(scenario.emulator, scenario.reader) as reader_cost,
    ):
        for _ in range(INSERT_COUNT):
            scenario.dataset.insert_part(scenario.writer, table_index)
            time.sleep(INSERT_INTERVAL_SECONDS)
    scenario.writer.run_query(f"SYSTEM START MERGES {table}")
    return {"lag_p50_s": statistics.median(lags)} | {
        f"{role}_{name}": cost[name] / INSERT_COUNT
        for role, cost in (("reader", reader_cost), ("writer", writer_cost))
        for name in _PER_INSERT_COUNTERS
    }


def measure_insert_cost(scenario: Scenario) -> Report:
    """Returns the lag and the cost of one insert, by the table's part count."""
    part_counts = scenario.dataset.part_counts
    scenario.wait_until_reader_is_idle()
    table_indexes = {min(index, len(part_counts) - 1) for index in (0, 9, len(part_counts))}
    return {
        f"{part_counts[table_index]}_parts": _measure_inserts(scenario, table_index)
        for table_index in sorted(table_indexes)
    }


def measure_steady_load(scenario: Scenario) -> Report:
    """Repeat this phase to see whether a reader's memory, descriptors and latency are level."""
    reader, options = scenario.reader, scenario.options
    load = SteadyLoad(scenario.dataset, scenario.writer, reader)
    with (
        monitor_readiness(reader) as unreadiness,
        measure_cost(scenario.emulator, reader) as report,
    ):
        with load.run_statements(options.insert_rate, options.query_rate):
            time.sleep(options.seconds)
        report["catch_up_s"] = scenario.time_until(
            lambda: has_row_counts(reader, load.acknowledged_row_counts), time.monotonic()
        )
    report["not_ready_s"] = unreadiness.total_seconds
    # A refresh leaves each covered part in ClickHouse's memory.
    report["covered_part_count"] = reader.fetch_value(
        "SELECT value FROM system.metrics WHERE metric = 'PartsDeleting'"
    )
    report["member_descriptor_count"] = psutil.Process(reader.member.pid).num_fds()
    return report | measure_memory(reader) | load.summarize_samples()
