"""Open-loop load: Poisson arrivals, each timed from its scheduled start."""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

from common.measurement import Report, summarize_latencies

from harness.clickhouse import ClickHouseError

# Of each kind. An arrival beyond this fails, as it would in a client's connection pool.
MAX_PENDING_COUNT = 256

Operation = Callable[[], float | None]
"""May return the latency to record, in place of its own."""


@dataclass(frozen=True)
class Sample:
    kind: str
    start_time: float
    latency: float
    is_success: bool


def make_zipf_weights(count: int) -> list[float]:
    """Returns cumulative weights."""
    return list(itertools.accumulate(1 / (rank + 1) for rank in range(count)))


def time_operation(kind: str, operation: Operation, start_time: float) -> Sample:
    try:
        latency = operation() or time.monotonic() - start_time
    except ClickHouseError:
        return Sample(kind, start_time, 0, is_success=False)
    return Sample(kind, start_time, latency, is_success=True)


def summarize_samples(samples: list[Sample]) -> Report:
    report: Report = {}
    for kind in sorted({sample.kind for sample in samples if sample.is_success}):
        latencies = [one.latency for one in samples if one.kind == kind and one.is_success]
        report |= summarize_latencies(latencies, f"{kind}_")
    return report | {"failed_count": sum(not sample.is_success for sample in samples)}


@contextmanager
def run_arrivals(
    operations: Mapping[str, Operation], rates: Mapping[str, float], samples: list[Sample]
) -> Iterator[None]:
    """Runs each kind in `rates`, per second, during the block, and appends to `samples`."""
    is_stopped = threading.Event()

    def run_schedule(kind: str) -> None:
        slots, generator = threading.Semaphore(MAX_PENDING_COUNT), random.Random(kind)

        def run_operation(start_time: float) -> None:
            try:
                samples.append(time_operation(kind, operations[kind], start_time))
            finally:
                slots.release()

        calls: list[Future[None]] = []
        start_time = time.monotonic()
        with ThreadPoolExecutor(MAX_PENDING_COUNT) as executor:
            while not is_stopped.wait(start_time - time.monotonic()):
                if slots.acquire(blocking=False):
                    calls.append(executor.submit(run_operation, start_time))
                else:
                    samples.append(Sample(kind, start_time, 0, is_success=False))
                start_time += generator.expovariate(rates[kind])
        for call in calls:
            call.result()

    with ThreadPoolExecutor(len(rates)) as executor:
        schedules = [executor.submit(run_schedule, kind) for kind in rates if rates[kind] > 0]
        try:
            yield
        finally:
            is_stopped.set()
    for schedule in schedules:
        schedule.result()
