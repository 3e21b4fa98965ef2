"""Starts and restarts. Each duration counts from the start of the first process."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from common.reports import sum_cpu_seconds

from harness import map_in_parallel
from harness.clickhouse import ClickHouse
from harness.clickhouse_fleet import Server
from scale.counters import Report, fetch_metric, is_ready, measure_cost, measure_memory
from scale.dataset import count_rows, fetch_row_counts, format_table, has_row_counts
from scale.scenario import START_TIMEOUT_SECONDS, Scenario, monitor_table_loads
from scale.steady_load import SteadyLoad


def measure_start(scenario: Scenario, server: Server, *, empty_disk: bool) -> Report:
    dataset = scenario.dataset
    if not empty_disk:
        scenario.ensure_servers_running()
    expected_counts = dataset.get_initial_row_counts()
    if scenario.writer.is_running():
        expected_counts = fetch_row_counts(scenario.writer)
    server.stop_with_member()
    if empty_disk:
        server.erase_disk()
        server.member.erase_disk()

    def make_row_check(table: str) -> Callable[[], bool]:
        return lambda: count_rows(server, table) == expected_counts[table]

    conditions = {
        "member_ready_s": lambda: is_ready(server, ""),
        "smallest_table_s": make_row_check(format_table(len(dataset.part_counts) - 1)),
        "largest_table_s": make_row_check(format_table(0)),
        "readyz_s": lambda: is_ready(server, scenario.format_readiness_query(server)),
    }
    with (
        measure_cost(scenario.emulator, server) as report,
        monitor_table_loads(server, len(dataset.part_counts)) as load_report,
        ThreadPoolExecutor(1) as executor,
    ):
        start_time = time.monotonic()
        start = executor.submit(server.restart_with_member)
        durations = map_in_parallel(
            lambda condition: scenario.time_until(condition, start_time), conditions.values()
        )
        start.result()
        report |= zip(conditions, durations, strict=True)
        report["all_tables_s"] = scenario.time_until(
            lambda: has_row_counts(server, expected_counts), start_time
        )
    call_counts = fetch_metric(server, "mount_calls_total").items()
    report["fuse_calls"] = dict(sorted(call_counts, key=lambda item: -item[1])[:6])
    return report | load_report | measure_memory(server)


def measure_member_restart(scenario: Scenario) -> Report:
    """Kills and restarts only the reader's member, under its running ClickHouse."""
    load = SteadyLoad(scenario.dataset, scenario.writer, scenario.reader)
    with load.run_statements(0, scenario.options.query_rate):
        start_time = time.monotonic()
        scenario.reader.member.restart(keep_mount=True, wait=False)
        ready_seconds = scenario.time_until(lambda: is_ready(scenario.reader), start_time)
    return {"readyz_s": ready_seconds} | load.summarize_samples()


def measure_local_start(scenario: Scenario) -> Report:
    """Fills and restarts a server that keeps the same tables on a local disk."""
    with ClickHouse(scenario.fleet.cluster.directory / "local") as server:
        server.start_timeout = START_TIMEOUT_SECONDS
        scenario.dataset.create_tables(server)
        expected_counts = fetch_row_counts(server)
        server.kill()
        start_time = time.monotonic()
        server.restart()
        seconds = scenario.time_until(lambda: has_row_counts(server, expected_counts), start_time)
        return {"all_tables_s": seconds, "clickhouse_cpu_s": sum_cpu_seconds([server])}
