"""The gateway honors or refuses each field of a request, and each request uses one version."""

import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
import urllib3
from botocore.exceptions import ClientError, ReadTimeoutError

from harness import BLOB_PREFIX, BUCKET, POOL_PREFIX, map_in_parallel
from harness.s3_endpoint import S3Endpoint
from s3_support import (
    expect_s3_error,
    get_body,
    list_keys,
    put_body,
    send_body,
    send_header,
    upload_parts,
)

NAME = {"Bucket": BUCKET, "Key": "key"}


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", gateway=True)


@pytest.fixture
def client(member):
    return member.make_gateway_client(signature_version="s3v4")


def test_append_is_refused(client):
    put_body(client, "key", b"first")
    with expect_s3_error(501):
        put_body(client, "key", b"second", WriteOffsetBytes=5)
    assert get_body(client, "key") == b"first"


@pytest.mark.parametrize("encoding", ["identity", "gzip, chunked"])
def test_unknown_transfer_encoding_is_refused(member, client, encoding):
    put_body(client, "key", b"old")
    target = client.generate_presigned_url("put_object", NAME).removeprefix(member.gateway_url)
    address = member.gateway_url.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("PUT", target, b"1\r\nx\r\n0\r\n\r\n", {"Transfer-Encoding": encoding})
        assert connection.getresponse().status == 400
    assert get_body(client, "key") == b"old"


def test_put_that_a_self_copy_overtakes_is_not_acknowledged(member, client):
    endpoint = S3Endpoint.from_gateway(member)
    put_body(client, "key", b"old")
    connection = send_header(
        endpoint, "PUT", f"{BUCKET}/key", b"new", headers={"Expect": "100-continue"}
    )
    assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
    client.copy_object(**NAME, CopySource=NAME, MetadataDirective="REPLACE")
    status, _ = send_body(connection, b"new")
    assert (status, get_body(client, "key")) in [(200, b"new"), (503, b"old")]


def test_if_range_of_another_version_gets_the_whole_object(client):
    url = client.generate_presigned_url("get_object", NAME)
    headers = {"Range": "bytes=2-", "If-Range": put_body(client, "key", b"AAAA")}
    assert urllib3.request("GET", url, headers=headers).data == b"AA"
    put_body(client, "key", b"BBBB")
    reply = urllib3.request("GET", url, headers=headers)
    assert (reply.status, reply.data) == (200, b"BBBB")


@pytest.mark.parametrize("page_size", [1, 1000])
def test_upload_listing_groups_keys_by_delimiter(client, page_size):
    for key in ["a", "a", "directory/1", "directory/2", "top"]:
        client.create_multipart_upload(Bucket=BUCKET, Key=key)
    pages = client.get_paginator("list_multipart_uploads").paginate(
        Bucket=BUCKET, Delimiter="/", PaginationConfig={"PageSize": page_size}
    )
    listing = pages.build_full_result()
    assert [upload["Key"] for upload in listing["Uploads"]] == ["a", "a", "top"]
    assert listing["CommonPrefixes"] == [{"Prefix": "directory/"}]


def test_restored_object_counts_as_modified(member, client):
    put_body(client, "key", b"old")
    member.client.create_snapshot("before")
    put_body(client, "key", b"new")
    cached_time = client.head_object(**NAME)["LastModified"]
    time.sleep(1.1)  # Last-Modified has whole seconds.
    member.client.restore_snapshot("before")
    assert get_body(client, "key", IfModifiedSince=cached_time) == b"old"


def test_conditional_completion_can_be_repeated_while_it_runs(cluster, member, client):
    completion = upload_parts(client, "key", [b"content"]) | {"IfNoneMatch": "*"}
    first_client = member.make_gateway_client(read_timeout=0.5)
    with (
        cluster.emulator.inject_fault("stall", delay_seconds=2, key_prefix=f"{POOL_PREFIX}/heads"),
        pytest.raises(ReadTimeoutError),
    ):
        first_client.complete_multipart_upload(**completion)
    client.complete_multipart_upload(**completion)
    assert get_body(client, "key") == b"content"


def test_listing_shows_either_the_inputs_or_the_output_of_a_merge(cluster, member, client):
    for part in ["delta", "total", *(f"other-{index}" for index in range(130))]:
        member.client.insert_part(BUCKET, part, {"input": part.encode()})
    member.terminate()
    member.restart(empty_disk=True)
    with (
        cluster.emulator.inject_fault(
            "stall", delay_seconds=1, key_prefix=BLOB_PREFIX, operations=["get"]
        ),
        ThreadPoolExecutor(1) as executor,
    ):
        listing = executor.submit(list_keys, client)
        time.sleep(0.5)
        member.client.insert_part(BUCKET, "total", {"output": b"x"}, replace=["delta", "total"])
        keys = [key for key in listing.result() if not key.startswith("other-")]
    assert keys in (["delta/input", "total/input"], ["total/output"])


def test_copy_takes_only_the_version_that_its_condition_selects(start_cluster):
    cluster = start_cluster(latency="s3")
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer:source"], gateway=True)
    position = writer.client.insert_part("source", "part", {"file": b"selected"}).position
    follower.client.list_parts("source", min_position=position)
    client = follower.make_gateway_client()
    source = {"Bucket": "source", "Key": "part/file"}
    copy = {"CopySource": source, "CopySourceIfMatch": client.head_object(**source)["ETag"]}
    is_finished = threading.Event()
    contents = set()

    def copy_source(key):
        client.copy_object(Bucket=BUCKET, Key=key, **copy)
        contents.add(get_body(client, key))

    def repeat_copy(key):
        while not is_finished.wait(0.005):
            with suppress(ClientError):
                copy_source(key)

    copy_source("first")
    with ThreadPoolExecutor(1) as executor:
        copies = executor.submit(map_in_parallel, repeat_copy, "abcdefgh")
        try:
            for content in [b"other", b"selected"] * 100:
                writer.client.insert_part("source", "part", {"file": content}, replace=["part"])
        finally:
            is_finished.set()
        copies.result()
    assert contents == {b"selected"}
