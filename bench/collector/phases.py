"""The phases of the benchmark, in their order. Each prints its reports."""

import json
import signal
import statistics
import time
from collections import Counter
from itertools import pairwise

from common.measurement import get_peak_memory_mib
from common.reports import print_report

from collector.fleet import TIMEOUT, CollectorFleet, get_memory_mib
from collector.timeline import Sample
from harness import make_part_files, wait_until

# A dropped blob is deleted by the third round after its generation's.
GARBAGE_ROUND_COUNT = 3


def _lead_with_spare_until_halfway(fleet: CollectorFleet) -> None:
    def is_halfway() -> bool:
        status = spare.client.request_json("GET", "/v1/gc")
        progress = status["progress"]
        is_reading = progress["phase"] == "reading manifests"
        return bool(status["rounds"]) or (
            is_reading and 2 * progress["done_count"] >= progress["total_count"]
        )

    spare = fleet.spare
    wait_until(is_halfway, "half of the manifests are read", timeout=TIMEOUT, interval=0.5)
    print_report("leader killed", peak_memory_mib=get_peak_memory_mib(spare))
    spare.kill()


def _resume_collection(fleet: CollectorFleet, is_led_by_spare: bool) -> None:
    if is_led_by_spare:
        fleet.spare.restart()
        fleet.leader.pause()
    fleet.cluster.run_cli("gc", "resume", *fleet.cluster.pool_arguments)
    if is_led_by_spare:
        wait_until(lambda: fleet.spare.client.get_status().is_gc_leader, "the spare leads")
        fleet.leader.resume()


def measure_full_round(
    fleet: CollectorFleet, timeline: list[Sample], should_kill_leader: bool
) -> None:
    request_counts = fleet.count_collector_requests()
    memory_before_mib = get_memory_mib(fleet.leader)
    first_index = len(timeline)
    _resume_collection(fleet, should_kill_leader)
    with fleet.run_inserts("during the full round"):
        if should_kill_leader:
            _lead_with_spare_until_halfway(fleet)
        report = fleet.wait_for_round(0)
        samples = timeline[first_index:]
        phase_seconds: Counter[str] = Counter()
        for sample, next_sample in pairwise(samples):
            phase_seconds[sample.phase] += round(1e3 * (next_sample.seconds - sample.seconds))
        print_report(
            "full round",
            **report,
            phase_seconds={phase: round(total / 1e3) for phase, total in phase_seconds.items()},
            indexed_blob_count=fleet.get_status()["indexed_blob_count"],
            requests=fleet.count_requests_since(request_counts),
            cpu_seconds=round(samples[-1].leader_cpu_seconds - samples[0].leader_cpu_seconds),
            steal_percent=round(statistics.fmean(sample.steal_percent for sample in samples)),
            memory_before_mib=memory_before_mib,
            peak_memory_mib=get_peak_memory_mib(fleet.leader),
            memory_after_mib=get_memory_mib(fleet.leader),
        )


def measure_backlog(fleet: CollectorFleet) -> None:
    """The backlog is that of the full round; churn and further rounds continue meanwhile."""
    start_time = time.monotonic()
    first_round = fleet.get_status()["rounds"][0]

    def is_drained() -> bool:
        report = fleet.get_status()["rounds"][0]
        return bool(report["deleted_blob_count"] == report["dead_blob_count"])

    wait_until(is_drained, "the backlog drains", timeout=TIMEOUT, interval=0.2)
    seconds = time.monotonic() - start_time
    blob_count = first_round["dead_blob_count"] - first_round["deleted_blob_count"]
    print_report(
        "backlog",
        blob_count=blob_count,
        seconds=round(seconds),
        keys_per_second=round(blob_count / seconds),
    )


def measure_incremental_rounds(
    fleet: CollectorFleet, timeline: list[Sample], round_count: int
) -> None:
    """Each generation gets five minutes of the target churn, however short the grace window is."""
    fleet.cluster.store.send_signal(signal.SIGUSR1)
    for _ in range(GARBAGE_ROUND_COUNT + 1):
        report = fleet.wait_for_next_round()
    first_index = len(timeline)
    rounds = []
    for _ in range(round_count):
        request_counts = fleet.count_collector_requests()
        report = fleet.wait_for_round(report["generation"])
        rounds.append(report | {"requests": fleet.count_requests_since(request_counts)})
    samples = timeline[first_index:]
    keys = ("duration_seconds", "read_manifest_count", "dead_blob_count")
    print_report(
        "incremental rounds",
        median_seconds=statistics.median(entry["duration_seconds"] for entry in rounds),
        **{key: [entry[key] for entry in rounds] for key in keys},
        request_count=[sum(entry["requests"].values()) for entry in rounds],
        last_requests=rounds[-1]["requests"],
        max_garbage_age_seconds=max(sample.garbage_age_seconds for sample in samples),
        steal_percent=round(statistics.fmean(sample.steal_percent for sample in samples)),
        min_memory_mib=min(sample.leader_memory_mib for sample in samples),
        max_memory_mib=max(sample.leader_memory_mib for sample in samples),
    )


def measure_filter_memory(fleet: CollectorFleet) -> None:
    """A writer loads the filters at its first lookup, unless the pool is small."""
    fleet.cluster.store.send_signal(signal.SIGUSR2)
    writer = fleet.observer
    writer.restart()  # The free memory of its earlier work would hide the growth.
    memory_before_mib = get_memory_mib(writer)
    writer.client.insert_part("filters", "p", make_part_files("filters", size=100_000))
    fleet.wait_for_next_round()
    fleet.wait_for_next_round()
    added_mib = get_memory_mib(writer) - memory_before_mib
    blob_count = fleet.get_status()["indexed_blob_count"]
    print_report(
        "filters",
        added_mib=added_mib,
        bytes_per_blob=(added_mib << 20) / blob_count,
        bytes_per_entry=(added_mib << 20) / fleet.count_index_entries(),
    )


def measure_idle_rounds(fleet: CollectorFleet, round_count: int) -> None:
    """The first rounds still delete the log and index objects that the last change replaced."""
    fleet.cluster.store.send_signal(signal.SIGUSR2)
    _resume_collection(fleet, is_led_by_spare=False)
    report = fleet.wait_for_round(0)
    for _ in range(round_count):
        request_counts = fleet.count_collector_requests()
        report = fleet.wait_for_round(report["generation"])
        print_report("idle round", requests=fleet.count_requests_since(request_counts))


def check_fleet(fleet: CollectorFleet, timeline: list[Sample]) -> None:
    statuses = [member.client.get_status() for member in fleet.writers + fleet.readers]
    print_report(
        "fleet",
        lease_lapse_count=sum(status.lease_lapse_count for status in statuses),
        leader_peak_memory_mib=get_peak_memory_mib(fleet.leader),
        leader_memory_mib=get_memory_mib(fleet.leader),
        max_garbage_age_seconds=max(sample.garbage_age_seconds for sample in timeline),
    )


def measure_fsck(fleet: CollectorFleet) -> None:
    start_time = time.monotonic()
    arguments = ("fsck", "--json", "--server", fleet.reference_writer.url)
    report = json.loads(fleet.cluster.run_cli(*arguments, timeout=TIMEOUT).stdout)
    print_report(
        "fsck",
        seconds=round(time.monotonic() - start_time),
        peak_memory_mib=get_peak_memory_mib(fleet.reference_writer),
        memory_after_mib=get_memory_mib(fleet.reference_writer),
        **report,
    )
