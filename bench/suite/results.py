"""The JSON document of one invocation of run_benchmarks.py."""

import json
import os
import platform
import re
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import psutil

from harness import ROOT_DIRECTORY
from suite.definitions import LOCAL_DISK, POOL, S3_DISK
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
        """One line with only the figures of the tables, rounded."""
        document = asdict(replace(self, runs=[_select_figures(run) for run in self.runs]))
        return json.dumps(document, separators=(",", ":"))


def _round_value(value: float | None) -> float | None:
    return value and (round(value) if value >= 1000 else float(f"{value:.4g}"))


def _select_figures(run: Run) -> Run:
    scenario = SCENARIOS[run.scenario]
    reports: Reports = {}
    for figure in scenario.figures:
        for storage in (POOL, S3_DISK, LOCAL_DISK):
            label = scenario.get_label(figure, storage)
            if label is not None and figure.name in run.reports.get(label, {}):
                value = run.reports[label][figure.name]
                reports.setdefault(label, {})[figure.name] = _round_value(value)
    return replace(run, reports=reports, error=run.error[-100:])


def read_results(path: Path) -> Iterator[Results]:
    """The file has any number of documents, in either format."""
    text = path.read_text(encoding="utf-8-sig")
    while text := text.lstrip():
        try:
            document, end = json.JSONDecoder().raw_decode(text)
            results = Results(**document | {"runs": [Run(**run) for run in document["runs"]]})
        except (KeyError, TypeError, ValueError) as error:
            raise ValueError(f"path={path} is not a result of this command: {error}") from error
        yield results
        text = text[end:]


def find_commit(directory: Path = ROOT_DIRECTORY) -> str | None:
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
