"""Recovery from faults of the store, under steady load."""

import time

from scale.counters import Report, fetch_metric, measure_cost
from scale.dataset import fetch_row_counts, has_row_counts
from scale.scenario import Scenario, monitor_readiness
from scale.steady_load import SteadyLoad

# A reader has recovered when its readiness check has succeeded for this long.
STABLE_SECONDS = 15


def measure_recovery(scenario: Scenario, **throttle_rule: object) -> Report:
    """Each duration counts from the fault's end. `ready_s` is the last failed readiness check."""
    reader, options = scenario.reader, scenario.options

    def count_lapses() -> float:
        return sum(fetch_metric(reader, "lease_lapses_total").values())

    initial_lapse_count = count_lapses()
    load = SteadyLoad(scenario.dataset, scenario.writer, reader)
    with (
        load.run_statements(options.insert_rate, options.query_rate),
        monitor_readiness(reader) as unreadiness,
        measure_cost(scenario.emulator, reader) as report,
    ):
        with scenario.emulator.inject_fault("throttle", **throttle_rule):
            time.sleep(options.seconds)
        end_time, expected_counts = time.monotonic(), dict(load.acknowledged_row_counts)
        report["all_tables_current_s"] = scenario.time_until(
            lambda: has_row_counts(reader, expected_counts), end_time, interval=1
        )
        scenario.time_until(
            lambda: time.monotonic() > max(end_time, unreadiness.last_time) + STABLE_SECONDS,
            end_time,
        )
    final_counts = fetch_row_counts(scenario.writer)
    scenario.time_until(lambda: has_row_counts(reader, final_counts), time.monotonic())
    load.verify_written_tables()
    return report | {
        "ready_s": max(0, unreadiness.last_time - end_time),
        "lapse_count": count_lapses() - initial_lapse_count,
        "during_fault": load.summarize_samples(end_time=end_time),
        "after_fault": load.summarize_samples(start_time=end_time),
    }
