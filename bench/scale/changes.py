"""Statements that can make a reader load parts again."""

import time

from harness import map_in_parallel
from scale.counters import Report, measure_cost, measure_memory
from scale.dataset import format_table
from scale.scenario import Scenario, monitor_readiness
from scale.steady_load import SteadyLoad

# How long a reader is observed after the writer has removed the empty parts of a DROP PARTITION.
OBSERVATION_SECONDS = 25
_EMPTY_PART_QUERY = "SELECT count() FROM system.parts WHERE database = 'd' AND rows = 0"


def measure_change(scenario: Scenario, statement: str) -> Report:
    """Runs `statement` and then an insert. `lag_s` is from that insert until the reader has it."""
    table_index = scenario.options.changed_table
    table = format_table(table_index)
    with (
        monitor_readiness(scenario.reader) as unreadiness,
        measure_cost(scenario.emulator, scenario.reader) as report,
    ):
        start_time = time.monotonic()
        scenario.writer.run_query(statement.format(table=table), scenario.options.timeout)
        report["statement_s"] = time.monotonic() - start_time
        scenario.dataset.insert_part(scenario.writer, table_index)
        report["lag_s"] = scenario.measure_lag(table)
        scenario.wait_until_reader_is_idle()
    return report | {"not_ready_s": unreadiness.total_seconds}


def measure_retention(scenario: Scenario) -> Report:
    """Drops one daily partition of every table, under steady load."""
    dataset, writer, reader = scenario.dataset, scenario.writer, scenario.reader
    table_indexes = [index for index, count in enumerate(dataset.part_counts) if count > 1]
    for table_index in table_indexes:
        dataset.part_counts[table_index] -= 1

    def drop_partition(table_index: int) -> None:
        partition = f"tuple(toDate({dataset.part_counts[table_index]}))"
        writer.run_query(f"ALTER TABLE {format_table(table_index)} DROP PARTITION {partition}")

    load = SteadyLoad(dataset, writer, reader)
    with (
        monitor_readiness(reader) as unreadiness,
        load.run_statements(scenario.options.insert_rate, scenario.options.query_rate),
        measure_cost(scenario.emulator, reader) as report,
    ):
        start_time = time.monotonic()
        map_in_parallel(drop_partition, table_indexes)
        report["statements_s"] = time.monotonic() - start_time
        report["empty_parts_removed_s"] = scenario.time_until(
            lambda: not int(writer.fetch_value(_EMPTY_PART_QUERY)), start_time, interval=2
        )
        removal_time = time.monotonic()
        scenario.time_until(
            lambda: (
                time.monotonic() > max(removal_time, unreadiness.last_time) + OBSERVATION_SECONDS
            ),
            removal_time,
        )
    report["not_ready_s"] = unreadiness.total_seconds
    return report | measure_memory(reader) | load.summarize_samples()
