"""Measures verified reads through the HTTP API: cold, and from the memory and disk caches."""

import random
import time

from data_path.measurement import (
    Report,
    Scenario,
    get_peak_memory_mib,
    measure_usage,
    restrict_to_one_core,
    run_closed_loop,
    summarize_latencies,
)
from data_path.synthetic import MIB, StreamingClient, SyntheticFile
from harness import Cluster, Member

_FILE = SyntheticFile("column", 2048 * MIB)
_RANGE_SIZE = 64 * 1024


def start_member_with_file(cluster: Cluster) -> Member:
    """Returns a member that has the manifest of _FILE cached, and none of its bytes."""
    member = cluster.start_member("member", arguments=["--no-gc"])
    StreamingClient(member.url).insert_part("part", {"file": _FILE})
    member.restart()
    member.client.get_part("bench", "part")
    return member


def read_random_ranges(member: Member, count: int, region_size: int) -> list[float]:
    client = StreamingClient(member.url)
    generator = random.Random(region_size)

    def read_range(_: int) -> None:
        offset = generator.randrange(region_size - _RANGE_SIZE)
        client.verify_range("part", "file", _FILE, offset, _RANGE_SIZE)

    return run_closed_loop(read_range, count, 1)


def read_whole_file(member: Member, stream_count: int = 1) -> None:
    client = StreamingClient(member.url)
    size = _FILE.size // stream_count

    def read_stripe(index: int) -> None:
        client.verify_range("part", "file", _FILE, index * size, size)

    run_closed_loop(read_stripe, stream_count, stream_count)


def measure_cold_ranges(cluster: Cluster) -> Report:
    member = start_member_with_file(cluster)
    with measure_usage(cluster, member) as usage:
        latencies = read_random_ranges(member, 300, _FILE.size)
    return {"gets_per_read": usage.get_count / len(latencies), **summarize_latencies(latencies)}


def measure_cold_scan(cluster: Cluster) -> Report:
    member = start_member_with_file(cluster)
    with measure_usage(cluster, member) as usage:
        read_whole_file(member)
    return {
        "gb_per_second": _FILE.size / 1e9 / usage.seconds,
        "gets_per_gb": usage.get_count / _FILE.size * 1e9,
        "peak_memory_mib": get_peak_memory_mib(member),
    }


def measure_cached_reads(cluster: Cluster) -> Report:
    member = start_member_with_file(cluster)
    for _ in range(3):  # A scan that outruns the disk is cached only in part.
        read_whole_file(member)
        time.sleep(0.5)
    member.restart()
    member.client.get_part("bench", "part")
    with measure_usage(cluster, member) as usage:
        disk_latencies = read_random_ranges(member, 5000, _FILE.size)
        memory_latencies = read_random_ranges(member, 5000, 16 * MIB)
        with restrict_to_one_core(cluster, member), measure_usage(cluster, member) as scan_usage:
            for _ in range(3):
                read_whole_file(member, stream_count=4)
    return {
        "get_count": usage.get_count,
        **summarize_latencies(disk_latencies, "disk_"),
        **summarize_latencies(memory_latencies, "memory_"),
        "one_core_gb_per_second": 3 * _FILE.size / 1e9 / scan_usage.seconds,
        "gb_per_cpu_second": 3 * _FILE.size / 1e9 / scan_usage.cpu_seconds,
    }


SCENARIOS: dict[str, Scenario] = {
    "cold-range": measure_cold_ranges,
    "cold-scan": measure_cold_scan,
    "cached": measure_cached_reads,
}
