"""Samples the collector's state and its leader's memory, once a second."""

import json
import os
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import psutil
from common.fleet import repeat_in_background

from collector.fleet import CollectorFleet, get_memory_mib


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


@contextmanager
def record_samples(fleet: CollectorFleet) -> Iterator[list[Sample]]:
    """Appends to the yielded list during the block."""
    samples: list[Sample] = []
    start_time = time.monotonic()
    with repeat_in_background(lambda: samples.append(_take_sample(fleet, start_time)), interval=1):
        yield samples


def _take_sample(fleet: CollectorFleet, start_time: float) -> Sample:
    status = fleet.get_status()
    log_lines = fleet.cluster.store.read_log().splitlines()
    churn = json.loads(next(line for line in reversed(log_lines) if line.endswith("}")))
    cpu_times = psutil.Process(fleet.leader.pid).cpu_times()
    core_times = psutil.cpu_times_percent(percpu=True)
    leader = fleet.spare if status["leader"] == "spare" else fleet.leader
    return Sample(
        round(time.monotonic() - start_time, 1),
        status["progress"]["phase"],
        status["backlog_key_count"],
        churn["garbage_age_seconds"],
        get_memory_mib(leader if leader.is_running() else fleet.leader),
        cpu_times.user + cpu_times.system,
        statistics.fmean(core_times[core].steal for core in os.sched_getaffinity(0)),
    )
