"""The fleet's metrics over time."""

import os
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import psutil
from common.fleet import Fleet, fetch_metrics, repeat_in_background, sum_samples

from harness import Member

SAMPLE_INTERVAL_SECONDS = 0.2
COUNTER_METRICS = {
    "request_count": "store_requests_total",
    "written_bytes": "written_bytes_total",
}


@dataclass
class Sample:
    """`increments` has the growth of each counter, over all members, from `start` to `end`."""

    start: float
    end: float
    min_lease_margin: float
    cpu_percent: float
    increments: dict[str, float]


@dataclass
class Timeline:
    samples: list[Sample]

    def select_interval(self, start: float, end: float) -> "Timeline":
        return Timeline([sample for sample in self.samples if start < sample.end <= end])

    def get_rate(self, counter: str) -> float:
        """Returns 0 without samples."""
        seconds = sum(sample.end - sample.start for sample in self.samples)
        return sum(sample.increments[counter] / seconds for sample in self.samples)


def measure_cpu_percent() -> float:
    """Returns the use of this process's cores, by all processes, since the last call."""
    percents = psutil.cpu_percent(percpu=True)
    return statistics.fmean(percents[core] for core in os.sched_getaffinity(0))


@contextmanager
def record_timeline(fleet: Fleet, origin: float) -> Iterator[Timeline]:
    """Samples during the block. Times are relative to the monotonic time `origin`."""
    timeline = Timeline([])
    counters: dict[tuple[Member, str], float] = {}
    sampled_at = time.monotonic() - origin

    def take_sample() -> None:
        nonlocal sampled_at
        replies = {member: text for member in fleet.members if (text := fetch_metrics(member))}
        increments = dict.fromkeys(COUNTER_METRICS, 0.0)
        for member, metrics in replies.items():
            for counter, name in COUNTER_METRICS.items():
                value = sum_samples(metrics, name)
                previous = counters.get((member, counter), value)
                has_restarted = value < previous
                increments[counter] += value if has_restarted else value - previous
                counters[member, counter] = value
        margin = min(sum_samples(text, "lease_margin_seconds") for text in replies.values())
        start, sampled_at = sampled_at, time.monotonic() - origin
        timeline.samples.append(
            Sample(start, sampled_at, margin, measure_cpu_percent(), increments)
        )

    with repeat_in_background(take_sample, SAMPLE_INTERVAL_SECONDS):
        yield timeline
