"""Runs the script of a scenario on the programs of a build."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import psutil
from common.reports import REPORT_FILE_VARIABLE

from harness import ROOT_DIRECTORY
from suite.definitions import ALL_STORAGES, POOL, Scenario
from suite.results import Reports, Run

SCENARIO_TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class Build:
    name: str
    bin_directory: Path
    has_baselines: bool
    """Whether its runs include the `s3` disk and the local disk."""

    def list_storages(self) -> Sequence[str]:
        return ALL_STORAGES if self.has_baselines else [POOL]

    def can_run(self, scenario: Scenario) -> bool:
        command = [str(self.bin_directory / "blobpool"), "serve", "--help"]
        has_feature = scenario.required_flag in subprocess.check_output(command, text=True)
        return has_feature and bool(scenario.list_figure_keys(self.list_storages()))


def _make_command(
    scenario: Scenario, build: Build, is_smoke_test: bool, bucket_directory: Path
) -> list[str]:
    script, *arguments = scenario.command.split()
    if is_smoke_test:
        arguments += (scenario.smoke_arguments or "").split()
    for storage in build.list_storages():
        if scenario.storage_flag and storage in scenario.storage_names:
            arguments += [scenario.storage_flag, scenario.storage_names[storage]]
    if scenario.has_saved_buckets:
        arguments += ["--saved-buckets", str(bucket_directory / build.name)]
    return [sys.executable, str(ROOT_DIRECTORY / "bench" / script), *arguments]


def _run_script(command: list[str], environment: dict[str, str]) -> str:
    """Copies the script's output to stderr. Returns why it has failed, or an empty string."""
    with tempfile.TemporaryFile("w+", errors="replace") as error_file:
        with subprocess.Popen(
            command, env=environment, stdout=sys.stderr, stderr=error_file
        ) as process:
            try:
                process.wait(SCENARIO_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                # Unlike a kill, this lets the harness remove its mounts.
                process.send_signal(signal.SIGINT)
        error_file.seek(0)
        lines = error_file.readlines()
    sys.stderr.writelines(lines)
    if process.returncode == 0:
        return ""
    return f"exit status {process.returncode}: {''.join(lines[-1:]).strip()}"


def run_scenario(
    scenario: Scenario, build: Build, is_smoke_test: bool, bucket_directory: Path
) -> Run:
    """A failed script, or an absent figure, gives a run with an error."""
    command = _make_command(scenario, build, is_smoke_test, bucket_directory)
    print(f"{build.name}: {' '.join(command[1:])}", file=sys.stderr, flush=True)
    with tempfile.NamedTemporaryFile("r") as report_file:
        environment = os.environ | {
            **scenario.environment,
            "BLOBPOOL_BIN_DIRECTORY": str(build.bin_directory),
            REPORT_FILE_VARIABLE: report_file.name,
        }
        psutil.cpu_times_percent()
        start_time = time.monotonic()
        error = _run_script(command, environment)
        reports: Reports = dict(map(json.loads, report_file))
    absent_figures = [
        f"{label}: {name}"
        for label, name in scenario.list_figure_keys(build.list_storages())
        if name not in reports.get(label, {})
    ]
    if absent_figures and not error:
        error = f"the reports lack figures={absent_figures}"
    seconds, steal_percent = round(time.monotonic() - start_time), psutil.cpu_times_percent().steal
    return Run(scenario.name, build.name, seconds, steal_percent, reports, error)
