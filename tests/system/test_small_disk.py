"""A state directory on a disk that is smaller than --cache-size."""

import os
import random
import shutil

import pytest

from harness import BLOB_PREFIX, map_in_parallel, wait_until
from mount_support import publish_part, read_files
from raw_api import list_problem_kinds
from s3_support import MIB
from small_disk import DISK_SIZE, mount_small_disk

POOL_SIZE = 2**50


@pytest.fixture
def member(cluster):
    member = cluster.create_member("writer", mount=True, arguments=["--memory-limit", "256MiB"])
    with mount_small_disk(member.state_directory):
        member.restart()
        yield member


def get_free_bytes(directory):
    return shutil.disk_usage(directory).free


def test_cache_yields_its_space_to_the_mount(cluster, member):
    for index in range(40):
        files = {"a": random.Random(index).randbytes(4 * MIB)}
        member.client.insert_part("events", f"p{index}", files)
        assert member.client.read_part("events", f"p{index}") == files
    wait_until(
        lambda: DISK_SIZE / 8 <= get_free_bytes(member.state_directory) < DISK_SIZE / 2,
        "the cache fills the disk, except for the reserve",
    )
    assert get_free_bytes(member.mount) == POOL_SIZE
    assert list_problem_kinds(member) == []

    # While no blob can be uploaded, the file needs most of the disk.
    content = random.Random("spooled").randbytes(48 * MIB)
    path = member.mount / "events" / "spooled"
    with path.open("wb", buffering=0) as file:
        with cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
            assert file.write(content) == len(content)
        os.fsync(file)
    member.restart()
    assert path.read_bytes() == content


def test_status_reports_a_disk_that_other_files_fill(member):
    filler = member.state_directory / "filler"
    filler.write_bytes(bytes(DISK_SIZE - MIB))
    wait_until(lambda: list_problem_kinds(member) == ["state_disk_full"], "the problem appears")
    assert get_free_bytes(member.mount) <= MIB
    filler.unlink()
    wait_until(lambda: not list_problem_kinds(member), "the problem ends")
    assert get_free_bytes(member.mount) == POOL_SIZE


def test_concurrent_writes_on_a_full_disk_use_memory(member):
    parts = {f"p{index}": {"a": random.Random(index).randbytes(MIB)} for index in range(40)}
    (member.state_directory / "filler").write_bytes(bytes(DISK_SIZE - MIB))

    def write_and_read_part(name):
        publish_part(member.mount / "events", name, parts[name])
        assert read_files(member.mount / "events" / name) == parts[name]

    map_in_parallel(write_and_read_part, parts, thread_count=4)
    member.restart()
    assert {name: member.client.read_part("events", name) for name in parts} == parts


def test_clickhouse_writes_after_reading_more_than_the_disk_holds(fleet):
    server = fleet.create_server("writer")
    insert = "INSERT INTO t SELECT {} AS id, randomString(1024) FROM numbers(16384)"
    with mount_small_disk(server.member.state_directory):
        server.restart_with_member()
        server.run_query("CREATE TABLE t (id UInt8, text String) PARTITION BY id ORDER BY id")
        for index in range(8):
            server.run_query(insert.format(index))
        for _ in range(2):
            server.restart_with_member()
            server.run_query("SELECT sum(cityHash64(text)) FROM t SETTINGS max_threads = 1")
        server.run_query(insert.format(8))
        server.run_query("ALTER TABLE t DROP PARTITION 0")
        assert server.fetch_value("SELECT count() FROM t") == 8 * 16384
