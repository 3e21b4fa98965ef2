"""Measures one writer through the HTTP API: throughput, latency, PUTs and memory."""

from data_path.measurement import (
    Report,
    Scenario,
    get_peak_memory_mib,
    measure_usage,
    restrict_to_one_core,
    run_closed_loop,
    run_open_loop,
    summarize_latencies,
)
from data_path.synthetic import (
    Part,
    StreamingClient,
    SyntheticFile,
    get_part_size,
    make_heavy_tailed_parts,
    make_part,
)
from harness import Cluster, Member

# The target load is 2 GB/s in 33 parts/s, on 4 writers.
_MEAN_PART_SIZE = 60_000_000
_WRITER_PART_RATE = 33 / 4
_FLEET_BYTE_RATE = 2e9
_SMALL_PART_SIZE = 44_000


def start_writer(cluster: Cluster) -> Member:
    return cluster.start_member("writer", arguments=["--no-gc", "--cache-size", "0"])


def insert_parts(
    cluster: Cluster, writer: Member, parts: list[Part], *, rate: float = 0, concurrency: int = 1
) -> Report:
    """Inserts `parts` at `rate` per second, or else in a closed loop, and verifies every 20th."""
    client = StreamingClient(writer.url)

    def insert_part(index: int) -> None:
        client.insert_part(str(index), parts[index])

    with measure_usage(cluster, writer) as usage:
        if rate:
            latencies = run_open_loop(insert_part, len(parts), rate)
        else:
            latencies = run_closed_loop(insert_part, len(parts), concurrency)
    byte_count = sum(map(get_part_size, parts))
    report = {
        "gb_per_second": byte_count / 1e9 / usage.seconds,
        "gb_per_cpu_second": byte_count / 1e9 / usage.cpu_seconds,
        "data_puts_per_part": usage.put_count / len(parts),
        "data_puts_per_second_at_2_gb": usage.put_count / byte_count * _FLEET_BYTE_RATE,
        "peak_memory_mib": get_peak_memory_mib(writer),
        **summarize_latencies(latencies),
    }
    sample = [(index, path) for index in range(0, len(parts), 20) for path in parts[index]]

    def verify_file(sample_index: int) -> None:
        index, path = sample[sample_index]
        client.verify_part(str(index), {path: parts[index][path]})

    run_closed_loop(verify_file, len(sample), 32)
    return report


def make_equal_parts(count: int, size: int) -> list[Part]:
    return [make_part(str(index), size) for index in range(count)]


def measure_one_core(cluster: Cluster) -> Report:
    writer = start_writer(cluster)
    with restrict_to_one_core(cluster, writer):
        return insert_parts(cluster, writer, make_equal_parts(160, _MEAN_PART_SIZE), concurrency=12)


def measure_ceiling(cluster: Cluster) -> Report:
    parts = make_equal_parts(200, _MEAN_PART_SIZE)
    return insert_parts(cluster, start_writer(cluster), parts, concurrency=32)


def measure_large_part_latency(cluster: Cluster) -> Report:
    parts = make_equal_parts(300, _MEAN_PART_SIZE)
    return insert_parts(cluster, start_writer(cluster), parts, rate=_WRITER_PART_RATE)


def measure_request_cost(cluster: Cluster) -> Report:
    parts = make_heavy_tailed_parts(1, 200, _MEAN_PART_SIZE)
    return insert_parts(cluster, start_writer(cluster), parts, rate=_WRITER_PART_RATE)


def measure_small_parts(cluster: Cluster, rate: float) -> Report:
    parts = make_equal_parts(max(400, int(5 * rate)), _SMALL_PART_SIZE)
    return insert_parts(cluster, start_writer(cluster), parts, rate=rate)


def measure_huge_part(cluster: Cluster) -> Report:
    return insert_parts(cluster, start_writer(cluster), [make_part("huge", 20 * 10**9)])


def measure_many_files(cluster: Cluster) -> Report:
    part = {f"c{index}.bin": SyntheticFile(str(index), 40 * index + 100) for index in range(10_000)}
    return insert_parts(cluster, start_writer(cluster), [part])


SCENARIOS: dict[str, Scenario] = {
    "one-core": measure_one_core,
    "ceiling": measure_ceiling,
    "large-part-latency": measure_large_part_latency,
    "request-cost": measure_request_cost,
    "small-parts": lambda cluster: measure_small_parts(cluster, _WRITER_PART_RATE * 2),
    "small-part-burst": lambda cluster: measure_small_parts(cluster, 750),
    "huge-part": measure_huge_part,
    "many-files": measure_many_files,
}
