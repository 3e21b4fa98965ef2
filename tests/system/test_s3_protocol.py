"""What the emulator and the gateway both answer as Amazon S3 does."""

import base64
import dataclasses
import hashlib
import random
import zlib

import pyarrow.fs
import pytest
import urllib3

from harness import BUCKET, map_in_parallel
from s3_support import (
    MIB,
    expect_s3_error,
    get_body,
    list_keys,
    put_body,
    send_body,
    send_header,
    upload_parts,
)


@pytest.fixture
def client(s3_endpoint):
    return s3_endpoint.make_client(signature_version="s3v4")


def test_object_keeps_its_bytes_etag_and_metadata(client):
    for key in ["plain", "a b+c&d=<é>%2F?#", "a//b/../c/", "/leading", "k" * 1024]:
        body = key.encode()
        etag = put_body(client, key, body, ContentType="text/csv", Metadata={"owner": "a: b"})
        assert etag == f'"{hashlib.md5(body).hexdigest()}"'
        head = client.head_object(Bucket=BUCKET, Key=key)
        assert (head["ETag"], head["ContentLength"]) == (etag, len(body))
        assert (head["ContentType"], head["Metadata"]) == ("text/csv", {"owner": "a: b"})
        assert get_body(client, key) == body
        assert list_keys(client) == [key]
        client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key}]})
        with expect_s3_error(404, "NoSuchKey"):
            get_body(client, key)
    put_body(client, "empty", b"")
    assert get_body(client, "empty") == b""
    with expect_s3_error(400, "KeyTooLongError"):
        put_body(client, "k" * 1025)


def test_ranges_and_read_conditions(client):
    etag = put_body(client, "key", b"0123456789")
    for text, expected in {"2-4": b"234", "7-": b"789", "-2": b"89", "8-99": b"89"}.items():
        assert get_body(client, "key", Range=f"bytes={text}", IfMatch=etag) == expected
    with expect_s3_error(416, "InvalidRange"):
        get_body(client, "key", Range="bytes=10-")
    with expect_s3_error(412):
        get_body(client, "key", IfMatch='"other"')
    with expect_s3_error(304):
        get_body(client, "key", IfNoneMatch=etag)


def test_conditional_writes(client):
    with expect_s3_error(404, "NoSuchKey"):
        put_body(client, "key", IfMatch='"etag"')
    first_etag = put_body(client, "key", b"first", IfNoneMatch="*")
    second_etag = put_body(client, "key", b"second", IfMatch=first_etag)
    for condition in [{"IfNoneMatch": "*"}, {"IfMatch": first_etag}]:
        with expect_s3_error(412, "PreconditionFailed"):
            put_body(client, "key", **condition)
    for condition in [{"IfNoneMatch": second_etag}, {"IfMatch": "*"}]:
        with expect_s3_error(501, "NotImplemented"):
            put_body(client, "key", **condition)
    with expect_s3_error(412):
        client.delete_object(Bucket=BUCKET, Key="key", IfMatch=first_etag)
    assert get_body(client, "key") == b"second"
    client.delete_object(Bucket=BUCKET, Key="key", IfMatch=second_etag)
    with expect_s3_error(404):
        client.delete_object(Bucket=BUCKET, Key="key", IfMatch="*")
    client.delete_object(Bucket=BUCKET, Key="key")


def test_exactly_one_concurrent_create_succeeds(s3_endpoint, client):
    def create(body):
        connection = send_header(
            s3_endpoint, "PUT", f"{BUCKET}/key", body, headers={"If-None-Match": "*"}
        )
        return send_body(connection, body)[0]

    statuses = map_in_parallel(create, [b"%d" % index for index in range(32)])
    assert sorted(statuses) == [200] + [412] * 31
    assert get_body(client, "key") == b"%d" % statuses.index(200)


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_paged_listing(client, operation):
    keys = ["a", "b-c", "b/1", "b/2/x", "b/2/y", "b/3", "b0", "c/1", "é"]
    map_in_parallel(lambda key: put_body(client, key), keys)
    options = {"operation": operation, "page_size": 2}
    assert list_keys(client, **options) == keys
    assert list_keys(client, Delimiter="/", **options) == ["a", "b-c", "b/", "b0", "c/", "é"]
    assert list_keys(client, Delimiter="/", Prefix="b/", **options) == ["b/1", "b/2/", "b/3"]
    assert list_keys(client, StartAfter="b/2/y") == keys[5:]
    start = {"StartAfter" if operation == "list_objects_v2" else "Marker": "b/1"}
    assert list_keys(client, Delimiter="/", **start, **options) == ["b0", "c/", "é"]


def test_pyarrow_deletes_keys_with_control_characters(s3_endpoint, client):
    """Unlike boto3, it does not ask for URL-encoded keys."""
    for key in ["d/a\rb", "d/a\r\nb", "d/a\nb", "d/a\tb", "d/Icon\r"]:
        put_body(client, key)
    file_system = pyarrow.fs.S3FileSystem(
        access_key=s3_endpoint.access_key,
        secret_key=s3_endpoint.secret_key,
        endpoint_override=s3_endpoint.url,
        region="us-east-1",
    )
    file_system.delete_dir(f"{BUCKET}/d")
    assert list_keys(client) == []


def test_failed_precondition_names_its_header(client):
    put_body(client, "key")
    copy = {"CopySource": f"{BUCKET}/key", "MetadataDirective": "REPLACE"}
    for call, options, expected in [
        (client.put_object, {"IfNoneMatch": "*"}, "If-None-Match"),
        (client.put_object, {"IfMatch": '"other"'}, "If-Match"),
        (client.delete_object, {"IfMatch": '"other"'}, "If-Match"),
        (client.get_object, {"IfMatch": '"other"', "IfNoneMatch": '"other"'}, "If-Match"),
        (client.get_object, {"IfUnmodifiedSince": "2000-01-01"}, "If-Unmodified-Since"),
        (client.copy_object, {**copy, "CopySourceIfMatch": '"x"'}, "x-amz-copy-source-If-Match"),
    ]:
        with pytest.raises(client.exceptions.ClientError) as raised:
            call(Bucket=BUCKET, Key="key", **options)
        assert raised.value.response["Error"]["Condition"] == expected


def test_batch_delete_reports_each_key(client):
    keys = [f"key-{index}" for index in range(1000)]
    map_in_parallel(lambda key: put_body(client, key), keys[:100])
    objects = [{"Key": keys[0], "ETag": '"other"'}] + [{"Key": key} for key in keys[1:]]
    reply = client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects})
    assert [(error["Key"], error["Code"]) for error in reply["Errors"]] == [
        (keys[0], "PreconditionFailed")
    ]
    assert [entry["Key"] for entry in reply["Deleted"]] == keys[1:]
    with expect_s3_error(400, "MalformedXML"):
        client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": keys[0]}] * 1001})
    assert list_keys(client) == [keys[0]]


def test_copy_keeps_or_replaces_metadata(client):
    etag = put_body(client, "source key", b"content", Metadata={"name": "old"})
    copy = {"Bucket": BUCKET, "Key": "copy", "CopySource": f"{BUCKET}/source key"}
    assert client.copy_object(**copy)["CopyObjectResult"]["ETag"] == etag
    assert client.head_object(Bucket=BUCKET, Key="copy")["Metadata"] == {"name": "old"}
    client.copy_object(**copy, MetadataDirective="REPLACE", Metadata={"name": "new"})
    assert client.head_object(Bucket=BUCKET, Key="copy")["Metadata"] == {"name": "new"}
    for condition in [{"IfNoneMatch": "*"}, {"CopySourceIfMatch": '"other"'}]:
        with expect_s3_error(412):
            client.copy_object(**copy, **condition)
    client.delete_object(Bucket=BUCKET, Key="source key")
    assert get_body(client, "copy") == b"content"


def test_multipart_upload_with_copied_part(client):
    first, source = random.Random(1).randbytes(5 * MIB), b"0123456789"
    put_body(client, "source", source)
    completion = upload_parts(client, "key", [first, b"replaced"], Metadata={"name": "value"})
    upload = {name: completion[name] for name in ["Bucket", "Key", "UploadId"]}
    copied = client.upload_part_copy(
        **upload, PartNumber=2, CopySource=f"{BUCKET}/source", CopySourceRange="bytes=2-5"
    )
    with expect_s3_error(400, "InvalidPart"):
        client.complete_multipart_upload(**completion)
    assert [part["Size"] for part in client.list_parts(**upload)["Parts"]] == [5 * MIB, 4]
    assert list_keys(client) == ["source"]

    completion["MultipartUpload"]["Parts"][1]["ETag"] = copied["CopyPartResult"]["ETag"]
    digest = hashlib.md5(hashlib.md5(first).digest() + hashlib.md5(b"2345").digest())
    assert client.complete_multipart_upload(**completion)["ETag"] == f'"{digest.hexdigest()}-2"'
    assert get_body(client, "key") == first + b"2345"
    assert client.head_object(Bucket=BUCKET, Key="key")["Metadata"] == {"name": "value"}
    with expect_s3_error(404, "NoSuchUpload"):
        client.abort_multipart_upload(**upload)


def test_repeated_completion_succeeds_without_effect(client):
    completion = upload_parts(client, "key", [b"part"])
    etag = client.complete_multipart_upload(**completion, IfNoneMatch="*")["ETag"]
    put_body(client, "key", b"newer")
    assert client.complete_multipart_upload(**completion, IfNoneMatch="*")["ETag"] == etag
    assert get_body(client, "key") == b"newer"


def test_multipart_completion_is_refused(client):
    with expect_s3_error(400, "EntityTooSmall"):
        client.complete_multipart_upload(**upload_parts(client, "small", [b"a", b"b"]))
    completion = upload_parts(client, "key", [b"part"])
    put_body(client, "key")
    with expect_s3_error(412):
        client.complete_multipart_upload(**completion, IfNoneMatch="*")
    client.delete_object(Bucket=BUCKET, Key="key")
    with expect_s3_error(409, "ConditionalRequestConflict"):
        client.complete_multipart_upload(**completion, IfNoneMatch="*")
    client.abort_multipart_upload(Bucket=BUCKET, Key="key", UploadId=completion["UploadId"])
    assert [
        upload["Key"] for upload in client.list_multipart_uploads(Bucket=BUCKET)["Uploads"]
    ] == ["small"]


def test_body_that_fails_a_checksum_is_not_stored(s3_endpoint, client):
    # The check values of the algorithms, which are their results for this body.
    body = b"123456789"
    digests = {
        "x-amz-checksum-crc32": bytes.fromhex("cbf43926"),
        "x-amz-checksum-crc32c": bytes.fromhex("e3069283"),
        "x-amz-checksum-crc64nvme": bytes.fromhex("ae8b14860a799888"),
        "x-amz-checksum-sha1": hashlib.sha1(body).digest(),
        "x-amz-checksum-sha256": hashlib.sha256(body).digest(),
        "content-md5": hashlib.md5(body).digest(),
    }
    for name, digest in digests.items():
        options = {
            "headers": {name: base64.b64encode(digest).decode()},
            "payload_hash": "UNSIGNED-PAYLOAD",
        }
        for sent_body, expected_status in [(body, 200), (b"123456780", 400)]:
            connection = send_header(s3_endpoint, "PUT", f"{BUCKET}/{name}", sent_body, **options)
            assert send_body(connection, sent_body)[0] == expected_status
        assert get_body(client, name) == body
    connection = send_header(s3_endpoint, "PUT", f"{BUCKET}/signed", body)
    assert "XAmzContentSHA256Mismatch" in send_body(connection, b"123456780")[1]
    assert list_keys(client) == sorted(digests)


def test_chunked_body_with_trailing_checksum(s3_endpoint, client):
    checksum = base64.b64encode(zlib.crc32(b"abcde").to_bytes(4, "big"))
    headers = {
        "Content-Encoding": "aws-chunked",
        "X-Amz-Trailer": "x-amz-checksum-crc32",
        "X-Amz-Decoded-Content-Length": "5",
    }
    for last_chunk, expected_status in [(b"de", 200), (b"dx", 400)]:
        body = b"3\r\nabc\r\n2\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (
            last_chunk,
            checksum,
        )
        connection = send_header(
            s3_endpoint,
            "PUT",
            f"{BUCKET}/key",
            body,
            headers=headers,
            payload_hash="STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        )
        assert send_body(connection, body)[0] == expected_status
    reply = client.get_object(Bucket=BUCKET, Key="key")
    assert (reply["Body"].read(), reply["ChecksumCRC32"]) == (b"abcde", checksum.decode())
    assert "ContentEncoding" not in reply


def test_request_needs_a_valid_signature(s3_endpoint, client):
    put_body(client, "key", b"content")
    with expect_s3_error(403, "SignatureDoesNotMatch"):
        get_body(dataclasses.replace(s3_endpoint, secret_key="other").make_client(), "key")
    assert urllib3.request("GET", f"{s3_endpoint.url}/{BUCKET}/key").status == 403

    url = client.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "key"})
    assert urllib3.request("GET", url).data == b"content"
    assert urllib3.request("DELETE", url).status == 403
    url = client.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "copy"})
    assert urllib3.request("PUT", url, headers={"x-amz-copy-source": f"{BUCKET}/key"}).status == 403
    assert list_keys(client) == ["key"]


def test_unsupported_operation_leaves_the_object_unchanged(client):
    put_body(client, "key", b"content")
    with expect_s3_error(501, "NotImplemented"):
        client.put_object_tagging(Bucket=BUCKET, Key="key", Tagging={"TagSet": []})
    with expect_s3_error(501, "NotImplemented"):
        client.delete_object_tagging(Bucket=BUCKET, Key="key")
    with expect_s3_error(501, "NotImplemented"):
        put_body(client, "key", b"other", ObjectLockLegalHoldStatus="ON")
    assert get_body(client, "key") == b"content"


def test_paged_bucket_listing(client):
    names = ["paged-a", "paged-b", "paged-c"]
    for name in names:
        client.create_bucket(Bucket=name)
    with expect_s3_error(400, "InvalidBucketName"):
        client.create_bucket(Bucket="127.0.0.1")
    pages = client.get_paginator("list_buckets").paginate(Prefix="paged-", MaxBuckets=2)
    assert [[bucket["Name"] for bucket in page["Buckets"]] for page in pages] == [
        names[:2],
        names[2:],
    ]


def test_bucket_is_deleted_only_when_empty(client):
    client.create_bucket(Bucket="other")
    assert "other" in [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]
    client.put_object(Bucket="other", Key="key", Body=b"")
    with expect_s3_error(409, "BucketNotEmpty"):
        client.delete_bucket(Bucket="other")
    client.delete_object(Bucket="other", Key="key")
    client.head_bucket(Bucket="other")
    client.delete_bucket(Bucket="other")
    with expect_s3_error(404):
        client.head_bucket(Bucket="other")
