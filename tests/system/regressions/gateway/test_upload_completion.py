"""A blob's location is used only after its PUT has succeeded."""

import random

import pytest
from botocore.exceptions import ClientError

from harness import BLOB_PREFIX, make_part_files, wait_until
from harness.process import get_peak_memory_mib
from pool_checks import get_blob_bytes

MIB = 1 << 20
BLOB_PUTS = {"key_prefix": BLOB_PREFIX, "operations": ["put"]}


def test_repacked_parts_stay_readable_if_the_put_of_their_shared_chunk_fails(cluster, member):
    generator = random.Random(1)
    # Only one part of this size is copied at a time.
    files = {"large": generator.randbytes(72 * MIB), "shared": generator.randbytes(3 * MIB)}
    member.client.insert_part("t", "base", files | {"version": b"base"})
    for part in "abcde":
        member.client.insert_part("t", part, {"version": part.encode()}, base="base")
    cluster.run_cli("gc", "--server", member.url)

    with (
        cluster.emulator.inject_fault("stall", delay_seconds=0.3, max_count=1, **BLOB_PUTS),
        cluster.emulator.inject_fault("error", status=403, max_count=1, **BLOB_PUTS),
    ):
        member.client.drop_part("t", "base")
        cluster.run_cli("gc", "--erase", "--server", member.url)

    cluster.run_cli("fsck", *cluster.pool_arguments)
    member.restart(empty_disk=True)
    assert all(member.client.read_file("t", part, "shared") == files["shared"] for part in "abcde")


def test_upload_part_fails_if_the_store_refuses_its_put(start_cluster):
    cluster = start_cluster(latency="s3")
    gateway = cluster.start_member("writer", gateway=True).make_gateway_client()
    name = {"Bucket": "events", "Key": "data"}
    upload = name | {"UploadId": gateway.create_multipart_upload(**name)["UploadId"]}
    content = random.Random(1).randbytes(MIB)

    with (
        cluster.emulator.inject_fault("error", status=403, **BLOB_PUTS),
        pytest.raises(ClientError),
    ):
        gateway.upload_part(**upload, PartNumber=1, Body=content)

    etag = gateway.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
    parts = [{"PartNumber": 1, "ETag": etag}]
    gateway.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert gateway.get_object(**name)["Body"].read() == content


@pytest.mark.fleet
@pytest.mark.long
@pytest.mark.parametrize("memory_limit", ["2GiB", "128MiB"])
def test_insert_succeeds_if_its_packs_queue_behind_each_other(cluster, memory_limit):
    member = cluster.start_member("writer", arguments=["--memory-limit", memory_limit])
    files = make_part_files("p", size=128 * MIB, column_count=4)

    with cluster.emulator.inject_fault("bandwidth", bytes_per_second=2e6, **BLOB_PUTS):
        member.make_client(retry_timeout=0, request_timeout=400).insert_part("t", "p", files)

    assert member.client.read_file("t", "p", "c3.cmrk2") == files["c3.cmrk2"]


@pytest.mark.fleet
def test_repacking_of_shared_chunks_stays_within_the_memory_limit(cluster):
    cluster.start_member("leader")
    arguments = ["--memory-limit", "128MiB", "--cache-size", "0", "--no-gc"]
    writer = cluster.start_member("writer", arguments=arguments)
    generator = random.Random(1)
    files = {f"c{index:03}": generator.randbytes(3 * MIB) for index in range(120)}
    writer.client.insert_part("t", "base", files)
    for part in "ab":
        removed_paths = list(files)[::4]
        writer.client.insert_part("t", part, {part: b"1"}, base="base", remove=removed_paths)
    writer.restart()
    initial_bytes = get_blob_bytes(cluster)

    with cluster.emulator.inject_fault("bandwidth", bytes_per_second=10e6, **BLOB_PUTS):
        writer.client.drop_part("t", "base")
        wait_until(
            lambda: get_blob_bytes(cluster) > initial_bytes + 50 * MIB,
            "repacking has stored 50 MiB",
            interval=0.5,
        )

    assert get_peak_memory_mib(writer) <= 128
