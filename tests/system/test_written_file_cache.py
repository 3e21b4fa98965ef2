"""Files written through a mount stay in the disk cache, whose faults cost only time."""

import errno
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import expect_errno, get_metric, publish_part, read_files
from s3_support import MIB


def make_files(seed):
    generator = random.Random(seed)
    sizes = {"large": 9 * MIB + 1, "column": 600_000, "short": 70_000, "small": 40_000, "tiny": 90}
    return {path: generator.randbytes(size) for path, size in sizes.items()}


def read_without_page_cache(directory):
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return read_files(directory)


def list_cache_files(member):
    return list(member.state_directory.glob("cache/*/*"))


def list_written_files(member):
    return list(member.state_directory.glob("written-*"))


def count_read_requests(member):
    return get_metric(member, "store_requests_total", **{"class": "read"})


def flip_byte(path):
    with path.open("r+b") as file:
        byte = file.read(1)
        file.seek(0)
        file.write(bytes(value ^ 1 for value in byte))


def truncate_file(path):
    os.truncate(path, 1000)


def block_file(path):
    """A FIFO blocks the call that opens it."""
    os.mkfifo(path.parents[2] / "fifo")
    (path.parents[2] / "fifo").rename(path)


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, arguments=["--cache-size", "64MiB"])


def test_written_part_is_read_without_a_download_also_after_a_restart(member):
    files = make_files(1)
    table_directory = member.mount / "events"
    (table_directory / "tmp_p").mkdir(parents=True)
    for path, content in files.items():
        with (table_directory / "tmp_p" / path).open("wb", buffering=0) as file:
            file.write(content[:50])
            file.write(content[50:])
    (table_directory / "tmp_p").rename(table_directory / "p")

    assert read_without_page_cache(table_directory / "p") == files
    assert count_read_requests(member) == 0
    wait_until(lambda: not list_written_files(member), "only the cache has the files")
    cached_contents = {path.read_bytes() for path in list_cache_files(member)}
    assert cached_contents == set(files.values()) - {files["tiny"]}

    member.restart()
    assert read_files(table_directory / "p") == files
    assert count_read_requests(member) == 1  # The manifest, with the tiny file.


def test_merge_of_fresh_parts_downloads_nothing(fleet):
    [server] = fleet.start_servers({"writer": []})
    columns = ", ".join(f"c{index} UInt64 DEFAULT rand64({index})" for index in range(20))
    server.run_query(f"CREATE TABLE t (id UInt64, {columns}) ORDER BY id")
    for _ in range(3):
        server.run_query("INSERT INTO t (id) SELECT rand64() FROM numbers(100000)")
    checksum_query = "SELECT count(), sum(cityHash64(*)) FROM t"
    expected = server.run_query(checksum_query)
    for [path] in server.run_query("SELECT path FROM system.parts WHERE table = 't'"):
        # The kernel has kept the written pages.
        assert read_files(Path(path)) == read_without_page_cache(Path(path))

    server.run_query("OPTIMIZE TABLE t FINAL")

    assert server.run_query(checksum_query) == expected
    assert count_read_requests(server.member) == 0


def test_parts_of_sizes_around_each_threshold_are_stored(member):
    sizes = [limit + excess for limit in [64 << 10, 256 << 10, 4 * MIB] for excess in [-200, 0, 1]]
    parts = {f"p{size}": {"a": random.Random(size).randbytes(size)} for size in sizes}
    for name, files in parts.items():
        publish_part(member.mount / "events", name, files)
    member.restart(empty_disk=True)
    assert {name: member.client.read_part("events", name) for name in parts} == parts


@pytest.mark.parametrize("damage_file", [flip_byte, truncate_file, os.unlink, block_file])
def test_faults_of_cache_files_under_load_change_no_answer(member, damage_file):
    def write_and_read_part(index):
        files = make_files(index)
        publish_part(member.mount / "events", f"p{index}", files)
        for _ in range(3):
            assert read_without_page_cache(member.mount / "events" / f"p{index}") == files

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(write_and_read_part, index) for index in range(12)]
        damaged_paths = set()
        while not all(future.done() for future in futures):
            for path in set(list_cache_files(member)) - damaged_paths:
                with suppress(FileNotFoundError):
                    # Until its commit, a written file is a second link, and the only copy.
                    if damage_file in (flip_byte, truncate_file) and path.stat().st_nlink > 1:
                        continue
                    damage_file(path)
                    damaged_paths.add(path)
        for future in futures:
            future.result()
    assert damaged_paths
    assert count_read_requests(member) > 0
    member.restart(empty_disk=True)
    for index in range(12):
        assert member.client.read_part("events", f"p{index}") == make_files(index)


@pytest.mark.parametrize(
    ("damage_file", "is_resumed"),
    [(flip_byte, False), (flip_byte, True), (truncate_file, False), (os.unlink, False)],
)
def test_damage_before_the_upload_fails_the_commit(member, damage_file, is_resumed):
    publish_part(member.mount / "events", "q", make_files(2))
    wait_until(lambda: not list_written_files(member), "the committed files are released")
    staging_directory = member.mount / "events" / "tmp_p"
    staging_directory.mkdir()
    with (staging_directory / "a").open("wb", buffering=0) as file:
        file.write(random.Random(1).randbytes(MIB))
        [path] = list_written_files(member)
        damage_file(path)
        if is_resumed:
            member.restart(keep_mount=True)
    with expect_errno(errno.EIO):
        staging_directory.rename(member.mount / "events" / "p")

    member.restart()
    assert [part.name for part in member.client.list_parts("events")] == ["q"]
    assert read_files(member.mount / "events" / "q") == make_files(2)


def test_erasure_removes_written_files_from_the_disk(start_cluster):
    cluster = start_cluster(lease_ttl="5s", gc_grace="1s")
    member = cluster.start_member("writer", mount=True, arguments=["--no-gc"])
    erased_files, kept_files = make_files(1), make_files(2)
    publish_part(member.mount / "events", "erased", erased_files)
    publish_part(member.mount / "events", "kept", kept_files)
    wait_until(lambda: len(list_cache_files(member)) == 8, "both parts are cached")
    member.client.drop_part("events", "erased")

    member.client.collect_garbage(erase=True)

    contents = {path.read_bytes() for path in list_cache_files(member) + list_written_files(member)}
    assert contents == set(kept_files.values()) - {kept_files["tiny"]}


def test_removed_part_leaves_the_cache_except_for_the_files_that_another_part_links(member):
    files, table_directory = make_files(1), member.mount / "events"
    publish_part(table_directory, "p", files)
    (table_directory / "tmp_q").mkdir()
    os.link(table_directory / "p/large", table_directory / "tmp_q/large")
    (table_directory / "tmp_q").rename(table_directory / "q").rename(table_directory / "r")

    shutil.rmtree((table_directory / "p").rename(table_directory / "delete_tmp_p"))

    def read_large_cache_files():
        with suppress(FileNotFoundError):
            return {path.read_bytes() for path in list_cache_files(member)} - {files["small"]}

    wait_until(lambda: read_large_cache_files() == {files["large"]}, "the other files are evicted")
    assert read_without_page_cache(table_directory / "r") == {"large": files["large"]}
    assert count_read_requests(member) == 0
