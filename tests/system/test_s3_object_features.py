"""Presigned fields, multipart checksums, part numbers and tags, on the emulator and the gateway."""

import base64
import hashlib
import random
import zlib

import pytest
import urllib3
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness import BUCKET
from s3_support import MIB, expect_s3_error, get_body, list_keys, put_body, upload_parts

BODIES = [random.Random(size).randbytes(size) for size in (5 * MIB, 5 * MIB + 1, 17)]


@pytest.fixture
def client(s3_endpoint):
    return s3_endpoint.make_client()


def put_presigned(endpoint, key, parameters, body=b""):
    request = AWSRequest("PUT", f"{endpoint.url}/{BUCKET}/{key}", params=parameters)
    credentials = Credentials(endpoint.access_key, endpoint.secret_key)
    S3SigV4QueryAuth(credentials, "s3", "us-east-1").add_auth(request)
    return urllib3.request("PUT", request.url, body=body).status


def encode_crc32(content):
    return base64.b64encode(zlib.crc32(content).to_bytes(4, "big")).decode()


def get_tags(client, key):
    tags = client.get_object_tagging(Bucket=BUCKET, Key=key)["TagSet"]
    return {tag["Key"]: tag["Value"] for tag in tags}


def test_presigned_parameters_act_as_headers(s3_endpoint, client):
    assert put_presigned(s3_endpoint, "source", {"x-amz-meta-owner": "a b"}, b"content") == 200
    assert put_presigned(s3_endpoint, "copy", {"x-amz-copy-source": f"{BUCKET}/source"}) == 200
    assert get_body(client, "copy") == b"content"
    assert client.head_object(Bucket=BUCKET, Key="copy")["Metadata"] == {"owner": "a b"}

    for parameters, expected_status in [
        ({"x-amz-checksum-crc32": encode_crc32(b"other")}, 400),
        ({"x-amz-meta-owner": "a\nb"}, 400),
        ({"x-amz-object-lock-mode": "COMPLIANCE"}, 501),
    ]:
        assert put_presigned(s3_endpoint, "refused", parameters, b"content") == expected_status
    assert list_keys(client) == ["copy", "source"]

    placeholder = {"x-amz-checksum-crc32": "AAAAAA==", "x-amz-sdk-checksum-algorithm": "CRC32"}
    assert put_presigned(s3_endpoint, "key", placeholder, b"content") == 200


@pytest.mark.parametrize(
    "options", [{}, {"ChecksumAlgorithm": "CRC32", "ChecksumType": "FULL_OBJECT"}]
)
def test_completion_verifies_the_full_object_checksum_and_size(client, options):
    content = b"".join(BODIES)
    completion = upload_parts(client, "key", BODIES, **options)
    with expect_s3_error(400, "BadDigest"):
        client.complete_multipart_upload(**completion, ChecksumCRC32=encode_crc32(b"other"))
    with expect_s3_error(400, "InvalidRequest"):
        client.complete_multipart_upload(**completion, MpuObjectSize=len(content) + 1)
    assert list_keys(client) == []

    checksum = encode_crc32(content)
    client.complete_multipart_upload(
        **completion, ChecksumCRC32=checksum, MpuObjectSize=len(content)
    )
    head = client.head_object(Bucket=BUCKET, Key="key", ChecksumMode="ENABLED")
    assert (head["ChecksumCRC32"], head["ChecksumType"]) == (checksum, "FULL_OBJECT")


def test_completion_verifies_composite_and_part_checksums(client):
    digests = b"".join(hashlib.sha256(body).digest() for body in BODIES)
    checksum = base64.b64encode(hashlib.sha256(digests).digest()).decode() + "-3"
    wrong_checksum = base64.b64encode(bytes(32)).decode()
    completion = upload_parts(client, "key", BODIES, ChecksumAlgorithm="SHA256")
    with expect_s3_error(400, "BadDigest"):
        client.complete_multipart_upload(**completion, ChecksumSHA256=f"{wrong_checksum}-3")
    part = completion["MultipartUpload"]["Parts"][0] | {"ChecksumSHA256": wrong_checksum}
    with expect_s3_error(400, "InvalidPart"):
        client.complete_multipart_upload(**completion | {"MultipartUpload": {"Parts": [part]}})
    assert client.complete_multipart_upload(**completion)["ChecksumSHA256"] == checksum


def test_part_number_selects_a_part(client):
    client.complete_multipart_upload(**upload_parts(client, "key", BODIES))
    assert [get_body(client, "key", PartNumber=number) for number in (1, 2, 3)] == BODIES
    head = client.head_object(Bucket=BUCKET, Key="key", PartNumber=3)
    assert (head["ContentLength"], head["PartsCount"]) == (17, 3)
    with expect_s3_error(416, "InvalidPartNumber"):
        get_body(client, "key", PartNumber=4)
    with expect_s3_error(400, "InvalidRequest"):
        get_body(client, "key", PartNumber=1, Range="bytes=0-1")
    for body in [b"single", b""]:
        put_body(client, "key", body)
        assert get_body(client, "key", PartNumber=1) == body


def test_tags_are_stored_and_copied(client):
    put_body(client, "source", Tagging="a=b%20c&d=")
    copy = {"Bucket": BUCKET, "Key": "copy", "CopySource": f"{BUCKET}/source"}
    client.copy_object(**copy, MetadataDirective="REPLACE")
    assert get_tags(client, "copy") == {"a": "b c", "d": ""}
    client.copy_object(**copy, TaggingDirective="REPLACE", Tagging="e=f")
    assert get_tags(client, "copy") == {"e": "f"}
    with expect_s3_error(404, "NoSuchKey"):
        get_tags(client, "absent")
