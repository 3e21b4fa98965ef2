"""The benchmarks' output."""

import json
import os
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import psutil

from common.measurement import Report
from harness import ServerProcess

REPORT_FILE_VARIABLE = "BLOBPOOL_REPORT_FILE"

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


def _flatten_report(value: object, name: str = "") -> dict[str, Any]:
    """Joins the keys and indexes of nested values with dots."""
    if isinstance(value, list):
        value = dict(enumerate(value))
    if not isinstance(value, Mapping):
        return {name: value}
    return {
        leaf_name: leaf
        for key, child in value.items()
        for leaf_name, leaf in _flatten_report(child, f"{name}.{key}" if name else key).items()
    }


def record_report(label: str, report: Mapping[str, Any]) -> None:
    """Passes the figures to run_benchmarks.py, if that has started this process."""
    if path := os.environ.get(REPORT_FILE_VARIABLE):
        # JSON has no infinity.
        figures = json.loads(json.dumps(_flatten_report(report)), parse_constant=lambda _: None)
        with open(path, "a") as file:
            print(json.dumps([label, figures]), file=file)


def _format_value(value: object) -> str:
    if not isinstance(value, int | float):
        return json.dumps(value)
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def print_report(label: str, report: Mapping[str, Any] = {}, /, **more_figures: object) -> None:
    report = {**report, **more_figures}
    record_report(label, report)
    figures = (f"{name}={_format_value(value)}" for name, value in _flatten_report(report).items())
    print(f"{label}: {' '.join(figures)}", flush=True)
