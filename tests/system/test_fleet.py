"""The main job on 4 writers and 20 readers."""

import random
import threading
import time
from collections import defaultdict

import pytest

from blobpool import Drop
from harness import make_part_files, map_in_parallel, restart_members
from pool_checks import (
    assert_all_blobs_are_collected,
    assert_members_hold,
    count_blob_uploads,
    get_blob_bytes,
    wait_for_parts,
)

PARTS_PER_SECOND = 33
DURATION_SECONDS = 20
TABLES_PER_WRITER = 6
PARTS_PER_MERGE = 6


class MergingWorkload:
    """Open-loop inserts into Zipf-distributed tables, whose parts merge as they accumulate."""

    def __init__(self, writers):
        self.files_by_part = {}
        self.written_bytes = 0
        self._writers = writers
        self._lock = threading.Lock()
        self._unmerged_parts = defaultdict(list)

    def run(self):
        self._start_time = time.monotonic()
        indexes = range(PARTS_PER_SECOND * DURATION_SECONDS)
        map_in_parallel(self._insert_and_merge, indexes, thread_count=128)

    def _insert_and_merge(self, index):
        time.sleep(max(0, self._start_time + index / PARTS_PER_SECOND - time.monotonic()))
        generator = random.Random(index)
        writer = generator.choice(self._writers)
        ranks = range(1, TABLES_PER_WRITER + 1)
        table = f"{writer.name}.t{generator.choices(ranks, [1 / rank for rank in ranks])[0]}"
        self._insert_part(writer, table, f"all_{index}_0", generator, replaced_parts=[])

        with self._lock:
            self._unmerged_parts[table].append(f"all_{index}_0")
            if len(self._unmerged_parts[table]) < PARTS_PER_MERGE:
                return
            replaced_parts = self._unmerged_parts.pop(table)
        self._insert_part(writer, table, f"all_{index}_1", generator, replaced_parts)

    def _insert_part(self, writer, table, part, generator, replaced_parts):
        size = min(int(8_000 * generator.paretovariate(0.8)), 12_000_000)
        files = make_part_files(part, size=size)
        writer.client.insert_part(table, part, files, replace=replaced_parts)
        with self._lock:
            self.written_bytes += size
            self.files_by_part[table, part] = files
            for replaced_part in replaced_parts:
                del self.files_by_part[table, replaced_part]


def start_members(cluster):
    """Writers follow each other too, so that every member must hold every part."""
    names = [f"writer-{index}" for index in range(4)]
    writers = [cluster.create_member(name, follow=sorted(set(names) - {name})) for name in names]
    readers = [
        cluster.create_member(f"reader-{index}", follow=names, arguments=["--no-gc"])
        for index in range(20)
    ]
    restart_members(cluster.members)
    return writers, readers


@pytest.mark.fleet
@pytest.mark.long
@pytest.mark.parametrize("store", ["emulator", "minio"])
def test_acknowledged_parts_survive_a_cold_restart_and_are_reclaimed(start_cluster, store):
    cluster = start_cluster(store=store, latency="s3")
    writers, readers = start_members(cluster)
    initial_generation = writers[0].client.get_status().generation

    workload = MergingWorkload(writers)
    workload.run()
    assert writers[0].client.get_status().generation > initial_generation, "no round ran"
    restart_members(cluster.members, empty_disk=True)

    assert_members_hold(cluster.members, workload.files_by_part)
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)
    assert get_blob_bytes(cluster) < 1.2 * workload.written_bytes
    if store == "emulator":
        assert all(count_blob_uploads(cluster, writer) > 0 for writer in writers)
        assert [count_blob_uploads(cluster, reader) for reader in readers] == [0] * len(readers)

    for writer in writers:
        parts = [part for part in workload.files_by_part if part[0].startswith(f"{writer.name}.")]
        writer.client.commit_transaction(Drop(*part) for part in parts)
    for member in cluster.members:
        wait_for_parts(member, [])
    assert_all_blobs_are_collected(cluster, readers[0])
