"""Samples the collector's state and its leader's memory, once a second."""

import json
import os
import statistics
import threading
import time
from dataclasses import dataclass

import psutil

from collector.fleet import Fleet, get_memory_mib


@dataclass
class Sample:
    seconds: float
    phase: str
    backlog_key_count: int
    #: Of the oldest dropped part that compact-pool watches, and that still exists.
    garbage_age_seconds: float
    leader_memory_mib: int
    leader_cpu_seconds: float
    #: The share of the benchmark's cores that a hypervisor withheld since the previous sample.
    steal_percent: float


class Timeline:
    """A context manager that appends to `samples` on a thread."""

    def __init__(self, fleet: Fleet) -> None:
        self.samples: list[Sample] = []
        self._fleet = fleet
        self._start_time = time.monotonic()
        self._has_ended = threading.Event()
        self._thread = threading.Thread(target=self._append_samples)

    def __enter__(self) -> "Timeline":
        self._thread.start()
        return self

    def __exit__(self, *details: object) -> None:
        self._has_ended.set()
        self._thread.join()

    def _append_samples(self) -> None:
        while not self._has_ended.wait(1):
            self.samples.append(self._take_sample())

    def _take_sample(self) -> Sample:
        fleet = self._fleet
        status = fleet.get_status()
        log_lines = fleet.cluster.store.read_log().splitlines()
        churn = json.loads(next(line for line in reversed(log_lines) if line.endswith("}")))
        cpu_times = psutil.Process(fleet.leader.pid).cpu_times()
        core_times = psutil.cpu_times_percent(percpu=True)
        leader = fleet.spare if status["leader"] == "spare" else fleet.leader
        return Sample(
            round(time.monotonic() - self._start_time, 1),
            status["progress"]["phase"],
            status["backlog_key_count"],
            churn["garbage_age_seconds"],
            get_memory_mib(leader if leader.is_running() else fleet.leader),
            cpu_times.user + cpu_times.system,
            statistics.fmean(core_times[core].steal for core in os.sched_getaffinity(0)),
        )
