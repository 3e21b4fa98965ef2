"""Parts of ten times the size of the state disk."""

import errno
import hashlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import ClickHouseError
from mount_support import get_metric
from s3_support import MIB
from small_disk import DISK_SIZE, mount_small_disk

PART_SIZE = 10 * DISK_SIZE
BLOCK = random.Random(1).randbytes(MIB)


def make_block(index):
    return index.to_bytes(8) + BLOCK[8:]


def list_spill_refs(member):
    return [part.name for part in member.client.list_parts(".mount.")]


def compute_digest(path):
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


@pytest.fixture
def member(cluster):
    member = cluster.create_member("writer", mount=True, arguments=["--memory-limit", "256MiB"])
    with mount_small_disk(member.state_directory):
        member.restart()
        (member.mount / "t/tmp_p").mkdir(parents=True)
        yield member


def test_part_survives_kills_and_an_outage(cluster, member):
    staging = member.mount / "t/tmp_p"
    digests = {name: hashlib.sha256() for name in "abc"}

    def write_blocks(start, end):
        for index in range(start, end):
            name = "abc"[index % 3]
            assert files[name].write(make_block(index)) == MIB
            digests[name].update(make_block(index))

    files = {name: (staging / name).open("wb", buffering=0) for name in digests}
    with ThreadPoolExecutor(1) as executor:
        for start in range(0, 480, 160):
            writes = executor.submit(write_blocks, start, start + 160)
            wait_until(
                lambda size=(start + 80) * MIB // 3: (staging / "a").stat().st_size > size,
                "half of the blocks are written",
                timeout=180,
            )
            member.kill()
            member.restart(keep_mount=True)
            writes.result()
        with cluster.emulator.inject_fault("error", access_key=member.access_key):
            writes = executor.submit(write_blocks, 480, 492)
            member.wait_for_state("lapsed")
        writes.result()
    member.wait_until_live()
    write_blocks(492, PART_SIZE // MIB)
    for file in files.values():
        file.close()
    expected = {name: digest.hexdigest() for name, digest in digests.items()}
    assert compute_digest(staging / "a") == expected["a"]
    staging.rename(member.mount / "t/p")
    wait_until(lambda: not list_spill_refs(member), "the spill refs are dropped")
    member.restart()
    assert {name: compute_digest(member.mount / "t/p" / name) for name in expected} == expected


def test_long_outage_fails_the_write_and_the_part(cluster, member):
    staging = member.mount / "t/tmp_p"
    with (staging / "a").open("wb", buffering=0) as file:
        file.writelines(map(make_block, range(2 * DISK_SIZE // MIB)))
        with (
            cluster.emulator.inject_fault("error", key_prefix=BLOB_PREFIX),
            pytest.raises(OSError, match=os.strerror(errno.ENOSPC)),
        ):
            file.writelines(map(make_block, range(1000, 1000 + PART_SIZE // MIB)))
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        staging.rename(member.mount / "t/p")
    (staging / "a").unlink()
    wait_until(lambda: not list_spill_refs(member), "the spill refs are dropped")
    wait_until(
        lambda: get_metric(member, "mount_staged_bytes", medium="disk") == 0, "the spool is empty"
    )


@pytest.mark.parametrize("algorithm", ["horizontal", "vertical"])
def test_clickhouse_merges_and_mutates(fleet, algorithm):
    writer = fleet.create_server("db1")
    summary = "SELECT count(), sum(cityHash64(id, a, b, c)) FROM t"
    row_count = PART_SIZE // 3000
    with mount_small_disk(writer.member.state_directory):
        writer.restart_with_member()
        writer.run_query(
            "CREATE TABLE t (id UInt64, a String, b String, c String) ORDER BY id SETTINGS "
            f"enable_vertical_merge_algorithm = {int(algorithm == 'vertical')}, "
            "vertical_merge_algorithm_min_rows_to_activate = 1, "
            "vertical_merge_algorithm_min_columns_to_activate = 1"
        )
        writer.run_query("SYSTEM STOP MERGES t")
        for _ in range(2):
            writer.run_query(
                "INSERT INTO t SELECT number, randomString(1000) AS a, reverse(a), "
                f"randomString(1000, 1) FROM numbers({row_count // 2})",
                timeout=300,
            )
        expected = writer.run_query(summary + " WHERE id != 5", timeout=300)
        writer.run_query("SYSTEM START MERGES t")
        with ThreadPoolExecutor(1) as executor:
            merge = executor.submit(writer.run_query, "OPTIMIZE TABLE t FINAL", timeout=300)
            wait_until(lambda: list_spill_refs(writer.member), "the merge spills", timeout=180)
            writer.member.kill()
            writer.member.restart(keep_mount=True)
            merge.result()
        [[size]] = writer.run_query("SELECT bytes_on_disk FROM system.parts WHERE active")
        assert size >= PART_SIZE
        writer.run_query("DELETE FROM t WHERE id = 5", timeout=300)
        wait_until(lambda: not list_spill_refs(writer.member), "the spill refs are dropped")
        writer.restart_with_member()
        assert writer.run_query(summary, timeout=300) == expected


def test_log_table_rolls_back_a_spilled_insert(fleet):
    writer = fleet.create_server("db1", arguments=["--memory-limit", "256MiB"])
    summary = "SELECT count(), sum(cityHash64(*)) FROM t"
    row_count = 2 * DISK_SIZE // 1000
    insert = (
        "INSERT INTO t SELECT number + throwIf(number = {}), randomString(1000) FROM numbers({}) "
        "SETTINGS min_insert_block_size_bytes = 10000000, max_block_size = 10000"
    )
    with mount_small_disk(writer.member.state_directory):
        writer.restart_with_member()
        writer.run_query(
            "CREATE TABLE t (id UInt64, a String) ENGINE = Log SETTINGS disk = 'blobpool'"
        )
        writer.run_query(insert.format(-1, row_count), timeout=300)
        expected = writer.run_query(summary, timeout=300)
        with pytest.raises(ClickHouseError, match="FUNCTION_THROW_IF_VALUE_IS_NON_ZERO"):
            writer.run_query(insert.format(row_count - 1, row_count), timeout=300)
        writer.run_query("INSERT INTO t VALUES (0, '')")
        wait_until(lambda: not list_spill_refs(writer.member), "the spill refs are dropped")
        writer.restart_with_member()
        assert writer.run_query(summary + " WHERE a != ''", timeout=300) == expected
