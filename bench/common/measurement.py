"""Closed and open loops, and their latencies."""

import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness.process import get_peak_memory_mib as get_peak_memory_mib

Report = dict[str, float]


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


def summarize_latencies(
    latencies: list[float], prefix: str = "", ranks: Sequence[int] = (50, 99)
) -> Report:
    ordered = sorted(latencies)
    return {f"{prefix}p{rank}_ms": 1e3 * ordered[len(ordered) * rank // 100] for rank in ranks}
