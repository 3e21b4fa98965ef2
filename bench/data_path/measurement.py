"""What the data path benchmarks share: clusters, load generation, counters and reports."""

import os
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import psutil

from harness import BLOB_PREFIX, Cluster, Member
from harness.process import get_peak_memory_mib as get_peak_memory_mib

Report = dict[str, float]
Scenario = Callable[[Cluster], Report]


@dataclass
class Usage:
    """The resources that a block of code used. The request counts cover only blobs."""

    seconds: float = 0
    cpu_seconds: float = 0
    put_count: int = 0
    get_count: int = 0
    uploaded_bytes: int = 0


def _read_usage(cluster: Cluster, member: Member) -> Usage:
    cpu_times = psutil.Process(member.pid).cpu_times()
    statistics = cluster.emulator.get_statistics(BLOB_PREFIX)
    return Usage(
        time.monotonic(),
        cpu_times.user + cpu_times.system,
        statistics["requests"]["PUT"],
        statistics["requests"]["GET"],
        statistics["bytes_received"],
    )


@contextmanager
def measure_usage(cluster: Cluster, member: Member) -> Iterator[Usage]:
    """The yielded object has its values after the block."""
    usage = _read_usage(cluster, member)
    yield usage
    for name, value in vars(_read_usage(cluster, member)).items():
        setattr(usage, name, value - getattr(usage, name))


def _set_affinity(pid: int, cores: list[int]) -> None:
    for thread in psutil.Process(pid).threads():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


@contextmanager
def restrict_to_one_core(cluster: Cluster, member: Member) -> Iterator[None]:
    """Runs `member` on one core, and the store and this process on the others."""
    cores = sorted(os.sched_getaffinity(0))
    _set_affinity(member.pid, cores[-1:])
    for pid in (cluster.store.pid, os.getpid()):
        _set_affinity(pid, cores[:-1])
    yield
    for pid in (member.pid, cluster.store.pid, os.getpid()):
        _set_affinity(pid, cores)


def run_closed_loop(function: Callable[[int], object], count: int, concurrency: int) -> list[float]:
    """Calls `function` with each index below `count`, and returns the latencies in seconds."""

    def time_call(index: int) -> float:
        start = time.monotonic()
        function(index)
        return time.monotonic() - start

    with ThreadPoolExecutor(concurrency) as executor:
        return list(executor.map(time_call, range(count)))


def run_open_loop(function: Callable[[int], object], count: int, rate: float) -> list[float]:
    """As run_closed_loop(), with Poisson arrivals. A latency counts from the scheduled start."""

    def time_call(index: int, scheduled_at: float) -> float:
        function(index)
        return time.monotonic() - scheduled_at

    generator = random.Random(1)
    calls = []
    scheduled_at = time.monotonic()
    with ThreadPoolExecutor(1024) as executor:
        for index in range(count):
            scheduled_at += generator.expovariate(rate)
            time.sleep(max(0, scheduled_at - time.monotonic()))
            calls.append(executor.submit(time_call, index, scheduled_at))
        return [call.result() for call in calls]


def summarize_latencies(latencies: list[float], prefix: str = "") -> Report:
    ordered = sorted(latencies)
    return {f"{prefix}p{rank}_ms": 1e3 * ordered[len(ordered) * rank // 100] for rank in (50, 99)}
