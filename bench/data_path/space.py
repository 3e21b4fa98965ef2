"""Measures deduplication, the cost of a mutation, and the dead space that collection leaves."""

import math
import random
from collections import defaultdict
from collections.abc import Iterable

from common.fleet import sum_metric

from data_path.measurement import Report, Scenario, measure_usage, run_closed_loop
from data_path.synthetic import (
    Part,
    StreamingClient,
    SyntheticFile,
    get_part_size,
    make_heavy_tailed_parts,
    make_part,
)
from harness import BLOB_PREFIX, Cluster, Member

_MIN_DEDUPLICATED_FILE_SIZE = 64 * 1024
_MEAN_PART_SIZE = 30_000_000
_PART_COUNT = 80
# Dropped bytes leave the bucket within 18 generations, and with them every repacked blob.
_ROUND_COUNT = 18
# By then, the blobs that were dropped, or repacked for their dead space, are deleted.
_SETTLING_ROUND_COUNT = 7
_SMALL_PART_SIZE = 44_000
_BUCKET = "bench"


def insert_parts(client: StreamingClient, parts: dict[str, Part], concurrency: int = 8) -> None:
    names = list(parts)
    run_closed_loop(
        lambda index: client.insert_part(names[index], parts[names[index]]), len(names), concurrency
    )


def make_named_parts(seed: int) -> dict[str, Part]:
    parts = make_heavy_tailed_parts(seed, _PART_COUNT, _MEAN_PART_SIZE)
    return {f"{seed}_{index}": part for index, part in enumerate(parts)}


def get_unique_bytes(parts: Iterable[Part]) -> int:
    return sum(file.size for file in {file for part in parts for file in part.values()})


def share_half_of_the_files(parts: dict[str, Part]) -> dict[str, Part]:
    """Returns parts in which each file is, at random, that of `parts` or a new one."""
    generator = random.Random(1)
    return {
        name: {
            path: generator.choice((file, SyntheticFile(f"other/{file.seed}", file.size)))
            for path, file in part.items()
        }
        for name, part in parts.items()
    }


def start_writer(cluster: Cluster) -> Member:
    return cluster.start_member("writer", gateway=True, arguments=["--cache-size", "0"])


def measure_collection(cluster: Cluster, member: Member, live_bytes: int) -> Report:
    """Collects garbage, and restarts `member` with empty caches.

    The peak comes when the blobs with a dead byte have been repacked, and await their deletion.
    """
    ratios = []
    for _ in range(_ROUND_COUNT):
        member.client.collect_garbage()
        ratios.append(sum(cluster.store.list_objects(BLOB_PREFIX).values()) / live_bytes)
    repacked_bytes = sum(sum_metric(other, "repacked_bytes_total") for other in cluster.members)
    member.terminate()
    member.restart(empty_disk=True)
    return {
        "stored_to_live_before_erasure": min(ratios[:_SETTLING_ROUND_COUNT]),
        "peak_stored_to_live": max(ratios[_SETTLING_ROUND_COUNT:]),
        "stored_to_live": ratios[-1],
        "repacked_to_live": repacked_bytes / live_bytes,
        "live_mb": live_bytes / 1e6,
    }


def measure_stored_ratio(cluster: Cluster, live_parts: dict[str, Part]) -> Report:
    """Collects garbage, and verifies `live_parts` on the last member."""
    member = cluster.members[-1]
    report = measure_collection(cluster, member, get_unique_bytes(live_parts.values()))
    client = StreamingClient(member.url)
    entries = list(live_parts.items())
    run_closed_loop(lambda index: client.verify_part(*entries[index]), len(entries), 64)
    return report


def measure_shared_files(cluster: Cluster) -> Report:
    """A second writer, which follows nobody, repeats half of the files. The first drops all."""
    (first, second), _ = cluster.start_fleet(2, 0, arguments=["--cache-size", "0"])
    originals = make_named_parts(1)
    copies = share_half_of_the_files(originals)
    insert_parts(StreamingClient(first.url), originals)
    with measure_usage(cluster, second) as usage:
        insert_parts(StreamingClient(second.url), copies)
    duplicate_bytes = sum(
        file.size
        for name, part in copies.items()
        for path, file in part.items()
        if file == originals[name][path] and file.size >= _MIN_DEDUPLICATED_FILE_SIZE
    )
    found_bytes = sum(map(get_part_size, copies.values())) - usage.uploaded_bytes
    run_closed_loop(lambda index: first.client.drop_part("bench", f"1_{index}"), _PART_COUNT, 32)
    return {"found_fraction": found_bytes / duplicate_bytes} | measure_stored_ratio(cluster, copies)


def measure_simultaneous_parts(cluster: Cluster) -> Report:
    """Two writers insert each part at the same moment."""
    writers, _ = cluster.start_fleet(2, 0, arguments=["--no-gc"])
    clients = [StreamingClient(writer.url) for writer in writers]
    entries = list(make_named_parts(1).items())
    run_closed_loop(
        lambda index: clients[index % 2].insert_part(*entries[index // 2]), 2 * len(entries), 8
    )
    stored_bytes = sum(cluster.store.list_objects(BLOB_PREFIX).values())
    return {"found_fraction": 2 - stored_bytes / get_unique_bytes(part for _, part in entries)}


def measure_merges(cluster: Cluster) -> Report:
    """Each new part replaces a random earlier one."""
    client = StreamingClient(start_writer(cluster).url)
    parts = make_named_parts(1)
    insert_parts(client, parts)
    replaced_names = random.Random(1).sample(list(parts), _PART_COUNT // 2)
    for replaced_name, (name, part) in zip(
        replaced_names, make_named_parts(2).items(), strict=False
    ):
        client.insert_part(name, part, f"replace={replaced_name}")
        parts[name] = part
        del parts[replaced_name]
    return measure_stored_ratio(cluster, parts)


def measure_mutations(cluster: Cluster) -> Report:
    """Rewrites the first column of every part."""
    client = StreamingClient(start_writer(cluster).url)
    parts = make_named_parts(1)
    insert_parts(client, parts)
    for name in [name for name, part in parts.items() if "c0.bin" in part]:
        changes = {"c0.bin": SyntheticFile(f"mutated/{name}", parts[name]["c0.bin"].size)}
        client.insert_part(f"{name}_1", changes, f"base={name}&replace={name}")
        parts[f"{name}_1"] = {**parts.pop(name), **changes}
    return measure_stored_ratio(cluster, parts)


def measure_burst_survivors(cluster: Cluster) -> Report:
    """Drops all but a tenth of a burst of small parts, which share packs."""
    writer = start_writer(cluster)
    cluster.start_member("reader", follow=["writer"])
    client = StreamingClient(writer.url)
    parts: dict[str, Part] = {
        str(index): make_part(str(index), _SMALL_PART_SIZE) for index in range(4000)
    }
    insert_parts(client, parts, concurrency=128)
    dropped_names = random.Random(1).sample(list(parts), len(parts) * 9 // 10)
    run_closed_loop(lambda index: client.drop_part(dropped_names[index]), len(dropped_names), 128)
    for name in dropped_names:
        del parts[name]
    return measure_stored_ratio(cluster, parts)


def measure_small_part_merges(cluster: Cluster) -> Report:
    """Inserts small parts into Zipf tables. A merge replaces a table's five newest of one level."""
    client = StreamingClient(start_writer(cluster).url)

    def fill_table(index: int) -> None:
        for name, size, replaced_names in histories[index]:
            parts[name] = make_part(name, size)
            query = "&".join(f"replace={replaced}" for replaced in replaced_names)
            client.insert_part(name, parts[name], query)
            for replaced in replaced_names:
                del parts[replaced]

    parts: dict[str, Part] = {}
    histories = [plan_merges(rank, max(1, 200 // rank)) for rank in range(1, 301)]
    run_closed_loop(fill_table, len(histories), 64)
    return measure_stored_ratio(cluster, parts)


def plan_merges(table_index: int, insert_count: int) -> list[tuple[str, int, list[str]]]:
    """Returns the name, the size and the replaced parts of each insert and merge of one table."""
    merge_width = 5
    history = []
    levels: dict[int, list[str]] = defaultdict(list)
    for insert_index in range(insert_count):
        level = 0
        replaced_names: list[str] = []
        while level == 0 or replaced_names:
            name = f"{table_index}_{insert_index}_{level}"
            history.append((name, _SMALL_PART_SIZE * merge_width**level, replaced_names))
            levels[level].append(name)
            replaced_names = levels.pop(level) if len(levels[level]) == merge_width else []
            level += 1
    return history


def measure_gateway_objects(cluster: Cluster) -> Report:
    """PUTs heavy-tailed objects through the S3 gateway in parallel, and deletes 80% of them."""
    member = start_writer(cluster)
    client = member.make_gateway_client(max_pool_connections=64)
    client.create_bucket(Bucket=_BUCKET)
    generator = random.Random(1)
    sizes = [int(generator.lognormvariate(math.log(8000), 2)) + 32 for _ in range(4000)]

    def get_content(index: int) -> bytes:
        return b"".join(SyntheticFile(str(index), sizes[index]).generate_pieces())

    def put_object(index: int) -> None:
        client.put_object(Bucket=_BUCKET, Key=str(index), Body=get_content(index))

    def delete_object(index: int) -> None:
        client.delete_object(Bucket=_BUCKET, Key=str(live_count + index))

    def verify_object(index: int) -> None:
        if client.get_object(Bucket=_BUCKET, Key=str(index))["Body"].read() != get_content(index):
            raise AssertionError(f"wrong bytes in key={index}")

    order = generator.sample(range(len(sizes)), len(sizes))
    run_closed_loop(lambda index: put_object(order[index]), len(sizes), 64)
    live_count = len(sizes) // 5
    run_closed_loop(delete_object, len(sizes) - live_count, 64)
    report = measure_collection(cluster, member, sum(sizes[:live_count]))
    run_closed_loop(verify_object, live_count, 64)
    return report


def measure_mutation_overhead(cluster: Cluster) -> Report:
    """Reports the bytes that a mutation uploads beyond the changed column, by part size."""
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    client = StreamingClient(writer.url)
    report = {}
    for size_mb, column_count in ((37, 10), (326, 130), (2000, 10), (8000, 10)):
        client.insert_part(str(size_mb), make_part(str(size_mb), size_mb * 10**6, column_count))
        changes = {"c3.bin": SyntheticFile(f"mutated/{size_mb}", 700_000)}
        with measure_usage(cluster, writer) as usage:
            client.insert_part(f"{size_mb}_1", changes, f"base={size_mb}")
        report[f"overhead_kib_at_{size_mb}_mb"] = (
            usage.uploaded_bytes - get_part_size(changes)
        ) / 1024
    return report


SCENARIOS: dict[str, Scenario] = {
    "shared-files": measure_shared_files,
    "simultaneous-parts": measure_simultaneous_parts,
    "merges": measure_merges,
    "mutations": measure_mutations,
    "small-part-merges": measure_small_part_merges,
    "burst-survivors": measure_burst_survivors,
    "gateway-objects": measure_gateway_objects,
    "mutation-overhead": measure_mutation_overhead,
}
