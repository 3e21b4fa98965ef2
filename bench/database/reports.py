"""The benchmarks' output."""

import time
from collections.abc import Callable, Sequence

import psutil
from data_path.measurement import Report

from harness import ServerProcess

Reports = dict[str, Report]
"""By variant."""
ProcessGroups = dict[str, Sequence[ServerProcess]]


def sum_cpu_seconds(processes: Sequence[ServerProcess]) -> float:
    return float(sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in processes))


def measure_cores(groups: ProcessGroups, measure: Callable[[], Report]) -> Report:
    """Adds to the result of `measure` the cores that each group has used meanwhile."""
    initial_seconds = {group: sum_cpu_seconds(groups[group]) for group in groups}
    start_time = time.monotonic()
    report = measure()
    for group, processes in groups.items():
        cpu_seconds = sum_cpu_seconds(processes) - initial_seconds[group]
        report[f"{group}_cores"] = cpu_seconds / (time.monotonic() - start_time)
    return report


def print_report(label: str, report: Report) -> None:
    figures = (
        f"{name}={value:.0f}" if value >= 100 else f"{name}={value:.3g}"
        for name, value in report.items()
    )
    print(f"{label}: {' '.join(figures)}", flush=True)
