"""The JSON document of one invocation of run_benchmarks.py."""

import json
import os
import platform
import re
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import psutil

from suite.definitions import ALL_STORAGES
from suite.groups import SCENARIOS

# By label and name. None is a wait that has timed out.
Reports = dict[str, dict[str, float | None]]


@dataclass
class Run:
    scenario: str
    build: str
    seconds: float
    steal_percent: float
    """The share of the CPU time for which the machine waited for its host."""
    reports: Reports
    error: str = ""


@dataclass
class Results:
    commit: str
    """Of the scripts. The build of that name is the one that the tables are about."""
    machine: str
    start_time: str
    is_smoke_test: bool
    runs: list[Run] = field(default_factory=list)

    def format_json(self) -> str:
        return json.dumps(asdict(self), indent=1) + "\n"

    def format_compact_json(self) -> str:
        """One line with only the figures of the tables. Each run is an array."""
        document = asdict(self) | {"runs": [_encode_run(run) for run in self.runs]}
        return json.dumps(document, separators=(",", ":"))


def _round_value(value: float | None) -> float | None:
    if value is None:
        return None
    return round(value) if value >= 1000 or value == 0 else float(f"{value:.4g}")


def _encode_run(run: Run) -> list[object]:
    """The values follow the order of suite/groups.py, so only the same commit can decode them."""
    figures = [] if run.error else SCENARIOS[run.scenario].list_figure_keys(ALL_STORAGES)
    values = [_round_value(run.reports.get(label, {}).get(name)) for label, name in figures]
    return [run.scenario, run.build, run.seconds, run.steal_percent, run.error[-80:] or values]


def _decode_run(document: Any) -> Run:
    if isinstance(document, dict):
        return Run(**document)
    scenario, build, seconds, steal_percent, values = document
    if isinstance(values, str):
        return Run(scenario, build, seconds, steal_percent, {}, error=values)
    reports: Reports = {}
    figures = SCENARIOS[scenario].list_figure_keys(ALL_STORAGES)
    for (label, name), value in zip(figures, values, strict=True):
        reports.setdefault(label, {})[name] = value
    return Run(scenario, build, seconds, steal_percent, reports)


def read_results(path: Path) -> Iterator[Results]:
    """The file has any number of documents, in either format."""
    text = path.read_text(encoding="utf-8-sig")
    while text := text.lstrip():
        try:
            document, end = json.JSONDecoder().raw_decode(text)
            results = Results(**document | {"runs": [*map(_decode_run, document["runs"])]})
        except (KeyError, TypeError, ValueError) as error:
            raise ValueError(f"path={path} is not a result of this command: {error}") from error
        yield results
        text = text[end:]


def find_commit(directory: Path) -> str | None:
    """Returns the commit of the checkout that has `directory`, with "+" if a file differs."""
    command = ["git", "describe", "--always", "--abbrev=8", "--dirty=+", "--exclude=*"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    return result.stdout.strip() or None


def describe_machine() -> str:
    processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    file_system = subprocess.check_output(
        ["stat", "--file-system", "--format=%T", tempfile.gettempdir()], text=True
    )
    processor_name = processor[1] if processor else platform.machine()
    return (
        f"{len(os.sched_getaffinity(0))} cores of {processor_name}"
        f", {psutil.virtual_memory().total >> 30} GiB, Linux {platform.release()}"
        f", directories on {file_system.strip()}"
    )
