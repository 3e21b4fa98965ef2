"""Deduplication, repacking and checks keep their bounds on space, time and memory."""

import random
from contextlib import suppress

import pytest
import urllib3

from blobpool import Drop, Rename
from harness import make_part_files
from harness.process import get_peak_memory_mib
from known_bugs import xfail_known_bug
from pool_checks import collect_dead_blobs, get_blob_bytes
from pool_objects import find_blob_keys

MIB = 1 << 20


def test_identical_part_of_small_files_is_stored_once(cluster, member):
    files = make_part_files("p", size=4_000_000, column_count=100)
    member.client.insert_part("first", "p", files)
    collect_dead_blobs(member)

    member.client.insert_part("second", "p", files)

    with xfail_known_bug("identical_part_stored_twice"):
        assert get_blob_bytes(cluster) < 5_000_000


def test_chunk_of_several_writers_is_stored_once_after_repacking(cluster):
    content = random.Random(1).randbytes(4 * MIB)
    writers, _ = cluster.start_fleet(3, 0)
    writers[0].client.insert_part("staging", "p", {"data": content, "name": b"staging"})
    collect_dead_blobs(writers[0])
    for writer in writers:
        writer.client.insert_part(writer.name, "p", {"data": content, "name": writer.name.encode()})

    writers[0].client.drop_part("staging", "p")
    cluster.run_cli("gc", "--erase", "--server", writers[0].url)

    assert get_blob_bytes(cluster) < 5 * MIB


@pytest.mark.fleet
def test_download_survives_the_rename_and_repacking_of_its_part(cluster, member):
    content = random.Random(1).randbytes(147 * MIB)
    member.client.insert_part("t", "base", {"data": content, "version": b"1"})
    member.client.insert_part("t", "p", {"version": b"2"}, base="base")
    url = f"{member.url}/v1/tables/t/parts/p/files/data"
    is_complete = False

    with urllib3.request("GET", url, preload_content=False, timeout=90) as response:
        assert response.status == 200
        member.client.commit_transaction([Rename("t", "p", "archive", "p"), Drop("t", "base")])
        cluster.run_cli("gc", "--erase", "--server", member.url)
        with suppress(urllib3.exceptions.ProtocolError):
            is_complete = response.read() == content

    assert is_complete


@pytest.mark.fleet
@pytest.mark.long
def test_short_lived_parts_do_not_retain_dropped_bytes(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    client = cluster.start_member("writer", arguments=["--no-gc"]).client
    generator = random.Random(1)
    private_content, common_content = generator.randbytes(10_000), generator.randbytes(70_000)

    for index in range(22):
        content = private_content if index == 0 else generator.randbytes(1000)
        client.insert_part("t", "p", {"rows": content, "common": common_content})
        client.drop_part("t", "p")
        client.collect_garbage()

    assert not find_blob_keys(cluster, private_content)


@pytest.mark.fleet
def test_deep_check_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(latency="s3")
    arguments = ["--memory-limit", "128MiB", "--cache-size", "0", "--no-gc"]
    member = cluster.start_member("writer", arguments=arguments)
    for name in "abcd":
        member.client.insert_part("t", name, make_part_files(name, size=100 * MIB))
    member.restart()

    cluster.run_cli("fsck", "--deep", "--server", member.url)

    assert get_peak_memory_mib(member) <= 128
