"""Unmodified S3 tools against the emulator and the gateway."""

import random

import pytest

from harness import BUCKET
from harness.s3_endpoint import S3Endpoint, run_rclone
from s3_support import MIB, get_body, list_keys, put_body

# The large file is above the multipart threshold that each test sets.
FILES = {"empty": b"", "a b/é+%.txt": b"text", "large.bin": random.Random(1).randbytes(17 * MIB)}
FILES |= {f"many/{index}": b"%d" % index for index in range(50)}


@pytest.fixture
def source_directory(tmp_path):
    for name, content in FILES.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    return tmp_path / "source"


def read_files(directory):
    paths = filter(lambda path: path.is_file(), directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def test_boto3_managed_transfers(s3_endpoint, source_directory, tmp_path):
    client = s3_endpoint.make_client()
    client.upload_file(source_directory / "large.bin", BUCKET, "original")
    client.copy({"Bucket": BUCKET, "Key": "original"}, BUCKET, "copy")
    client.download_file(BUCKET, "copy", tmp_path / "download")
    assert (tmp_path / "download").read_bytes() == FILES["large.bin"]


def test_s5cmd_copies_moves_and_removes(s3_endpoint, source_directory, tmp_path):
    s3_endpoint.run_s5cmd("cp", "--part-size", "5", f"{source_directory}/", f"s3://{BUCKET}/first/")
    s3_endpoint.run_s5cmd("mv", f"s3://{BUCKET}/first/*", f"s3://{BUCKET}/second/")
    s3_endpoint.run_s5cmd("cp", f"s3://{BUCKET}/second/*", f"{tmp_path}/download/")
    assert read_files(tmp_path / "download") == FILES
    s3_endpoint.run_s5cmd("rm", f"s3://{BUCKET}/second/*")
    assert list_keys(s3_endpoint.make_client()) == []


def test_rclone_synchronizes_moves_and_purges(s3_endpoint, source_directory, tmp_path):
    first, second = (s3_endpoint.make_rclone_path(f"{BUCKET}/{name}") for name in ["1", "2"])
    put_body(s3_endpoint.make_client(), "1/obsolete")
    run_rclone("sync", "--s3-upload-cutoff", "5M", source_directory, first)
    run_rclone("check", source_directory, first)
    run_rclone("move", first, second)
    run_rclone("copy", second, tmp_path / "download")
    assert read_files(tmp_path / "download") == FILES
    run_rclone("purge", second)
    assert list_keys(s3_endpoint.make_client()) == []


def test_rclone_imports_a_bucket_into_the_pool(cluster):
    member = cluster.start_member("writer", gateway=True)
    store, gateway = S3Endpoint.from_store(cluster.store), S3Endpoint.from_gateway(member)
    client = store.make_client()
    client.create_bucket(Bucket="existing")
    # The empty file is last: on SeaweedFS, boto3's next request on its connection times out.
    for name, content in reversed(FILES.items()):
        client.put_object(Bucket="existing", Key=name, Body=content)

    paths = store.make_rclone_path("existing"), gateway.make_rclone_path(BUCKET)
    run_rclone("copy", *paths)
    member.restart(empty_disk=True)
    run_rclone("check", *paths)
    client = gateway.make_client()
    assert {key: get_body(client, key) for key in list_keys(client)} == FILES
