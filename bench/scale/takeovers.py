"""The reader becomes the writer. Afterwards the scenario's servers have exchanged their roles."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import map_in_parallel
from scale.counters import Report, is_ready, measure_cost, measure_memory
from scale.dataset import format_table, has_row_counts
from scale.scenario import START_TIMEOUT_SECONDS, Scenario, monitor_table_loads
from scale.steady_load import SteadyLoad


def _measure_takeover(scenario: Scenario, start_takeover: Callable[[], object]) -> Report:
    """A table's pause is from when the old writer refuses writes until the new one accepts them."""
    old_writer, new_writer = scenario.writer, scenario.reader
    load = SteadyLoad(scenario.dataset, old_writer, new_writer)
    last_index = len(scenario.dataset.part_counts) - 1

    def time_until_writable(table_index: int) -> float | None:
        query = f"write={format_table(table_index)}"
        return scenario.time_until(lambda: is_ready(new_writer, query), start_time)

    def measure_table(label: str, table_index: int) -> Report:
        query = f"write={format_table(table_index)}"
        refused_seconds = scenario.time_until(lambda: not is_ready(old_writer, query), start_time)
        seconds = time_until_writable(table_index)
        pause_seconds = seconds - refused_seconds if seconds and refused_seconds else None
        return {f"{label}_table_s": seconds, f"{label}_table_pause_s": pause_seconds}

    with (
        load.run_statements(0, scenario.options.query_rate),
        measure_cost(scenario.emulator, new_writer) as report,
        ThreadPoolExecutor(1) as executor,
    ):
        start_time = time.monotonic()
        takeover = executor.submit(start_takeover)
        tables = (("largest", 0), ("smallest", last_index))
        for table_report in map_in_parallel(lambda table: measure_table(*table), tables):
            report |= table_report
        for table_index in range(last_index + 1):
            report["all_tables_s"] = time_until_writable(table_index)
        takeover.result()
    if not has_row_counts(new_writer, load.acknowledged_row_counts):
        raise AssertionError(f"rows are missing on {new_writer} after the takeover")
    scenario.dataset.insert_part(new_writer, 0)
    scenario.writer, scenario.reader = new_writer, old_writer
    return report | measure_memory(new_writer) | load.summarize_samples()


def measure_promotion(scenario: Scenario) -> Report:
    arguments = ("promote", "--from", scenario.writer.name, "--server", scenario.reader.member.url)
    return _measure_takeover(
        scenario, lambda: scenario.fleet.cluster.run_cli(*arguments, timeout=START_TIMEOUT_SECONDS)
    )


def measure_failover(scenario: Scenario) -> Report:
    lost_writer = scenario.writer
    lost_writer.member.wait_for_successor()

    def kill_writer() -> None:
        lost_writer.member.kill()
        lost_writer.kill()

    with monitor_table_loads(scenario.reader, len(scenario.dataset.part_counts)) as load_report:
        report = _measure_takeover(scenario, kill_writer)
    return report | load_report
