"""What is particular to the gateway. test_s3_protocol.py covers the protocol itself."""

import random

import pytest
from botocore.exceptions import ResponseStreamingError

from harness import (
    BLOB_PREFIX,
    BUCKET,
    make_part_files,
    make_s3_client,
    map_in_parallel,
    wait_until,
)
from harness.s3_endpoint import S3Endpoint
from pool_checks import (
    assert_all_blobs_are_collected,
    collect_dead_blobs,
    count_blob_uploads,
    get_blob_bytes,
    wait_for_parts,
)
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
def member(cluster):
    return cluster.start_member("writer", gateway=True)


@pytest.fixture
def client(member):
    return member.make_gateway_client()


def test_object_is_a_durable_part_that_followers_serve_read_only(cluster, member, client):
    follower = cluster.start_member("follower", follow=[f"writer:{BUCKET}"], gateway=True)
    follower_client = follower.make_gateway_client()
    put_body(client, "a/key", b"old")
    put_body(client, "a/key", b"new", Metadata={"name": "value"})
    expected = client.list_objects_v2(Bucket=BUCKET)["Contents"]
    member.restart(empty_disk=True)

    assert member.client.read_part(BUCKET, "a/key") == {"object": b"new"}
    wait_until(
        lambda: follower_client.list_objects_v2(Bucket=BUCKET).get("Contents") == expected,
        "the object is relinked",
    )
    assert get_body(follower_client, "a/key") == b"new"
    assert follower_client.head_object(Bucket=BUCKET, Key="a/key")["Metadata"] == {"name": "value"}
    with expect_s3_error(403, "AccessDenied"):
        follower_client.delete_object(Bucket=BUCKET, Key="a/key")
    follower_client.copy_object(Bucket="own", Key="copy", CopySource=f"{BUCKET}/a/key")
    client.delete_object(Bucket=BUCKET, Key="a/key")
    wait_for_parts(follower, [("own", "copy")])


def test_files_of_api_parts_are_read_only_keys(member, client):
    files = make_part_files("seed") | {"nested/file": b"nested"}
    member.client.insert_part(BUCKET, "part", files)
    assert {key: get_body(client, key) for key in list_keys(client, page_size=2)} == {
        f"part/{path}": content for path, content in files.items()
    }
    assert list_keys(client, Delimiter="/") == ["part/"]
    with expect_s3_error(404):
        get_body(client, "part")
    for key in ["part", "part/count.txt"]:
        with expect_s3_error(403):
            put_body(client, key)
        with expect_s3_error(403):
            client.delete_object(Bucket=BUCKET, Key=key)
    client.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/part/c0.bin")
    assert get_body(client, "copy") == files["c0.bin"]
    assert member.client.read_part(BUCKET, "part") == files


def test_repeated_copied_and_joined_content_is_stored_once(cluster, member, client):
    bodies = [random.Random(seed).randbytes(9 * MIB) for seed in range(2)]
    put_body(client, "first", bodies[0])
    put_body(client, "repeated", bodies[0])
    completion = upload_parts(client, "joined", bodies)
    collect_dead_blobs(member)
    client.complete_multipart_upload(**completion)
    client.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/joined")
    assert get_blob_bytes(cluster) < 19 * MIB

    client.delete_objects(
        Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in ["first", "repeated", "joined"]]}
    )
    collect_dead_blobs(member)
    member.restart(empty_disk=True)
    assert get_body(client, "copy") == b"".join(bodies)
    client.delete_object(Bucket=BUCKET, Key="copy")
    assert_all_blobs_are_collected(cluster, member)


def test_concurrent_puts_share_packs(cluster, member):
    endpoint = S3Endpoint.from_gateway(member)
    bodies = [b"%d" % index for index in range(200)]
    connections = [send_header(endpoint, "PUT", f"{BUCKET}/{int(body)}", body) for body in bodies]
    with cluster.emulator.inject_fault("stall", delay_seconds=0.5):
        for connection, body in zip(connections, bodies, strict=True):
            connection.send(body)
        assert {connection.getresponse().status for connection in connections} == {200}
    assert count_blob_uploads(cluster, member) <= len(bodies) / 4


@pytest.mark.parametrize(
    ("method", "target", "body", "headers", "expected_status"),
    [
        ("PUT", "/key", b"earlier", {}, 200),
        ("PUT", "/key", b"earlier", {"If-None-Match": "*"}, 412),
        ("POST", "?delete", b"<Delete><Object><Key>key</Key></Object></Delete>", {}, 200),
    ],
)
def test_delayed_write_does_not_overtake_its_successor(
    member, client, method, target, body, headers, expected_status
):
    headers = headers | {"Expect": "100-continue"}
    delayed = send_header(
        S3Endpoint.from_gateway(member), method, BUCKET + target, body, headers=headers
    )
    assert delayed.sock.recv(100).startswith(b"HTTP/1.1 100")
    put_body(client, "key", b"later")
    assert send_body(delayed, body)[0] == expected_status
    assert get_body(client, "key") == b"later"


def test_write_whose_client_left_during_a_pause_is_not_applied(member, client):
    member.pause()
    abandoned = send_header(S3Endpoint.from_gateway(member), "PUT", f"{BUCKET}/abandoned", b"body")
    abandoned.send(b"body")
    abandoned.close()
    member.resume()
    for _ in range(5):
        put_body(client, "later")
    assert list_keys(client) == ["later"]


def test_concurrent_writes_to_one_key_all_succeed(client):
    bodies = [b"%d" % index * 1000 for index in range(100)]
    map_in_parallel(lambda body: put_body(client, "key", body), bodies, thread_count=10)
    assert get_body(client, "key") in bodies


def test_outage_is_503_and_never_an_absent_key(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    member = cluster.start_member("writer", gateway=True)
    client = member.make_gateway_client()
    put_body(client, "key")
    completion = upload_parts(client, "unfinished", [b"part"])
    with cluster.emulator.inject_fault("throttle"):
        member.wait_for_state("lapsed")
        for operation in [
            client.get_object,
            client.head_object,
            client.put_object,
            client.delete_object,
            client.create_multipart_upload,
        ]:
            with expect_s3_error(503):
                operation(Bucket=BUCKET, Key="absent")
        for operation in [client.list_objects_v2, client.head_bucket, client.get_bucket_location]:
            with expect_s3_error(503):
                operation(Bucket=BUCKET)
    member.wait_until_live()
    with expect_s3_error(404, "NoSuchUpload"):
        client.complete_multipart_upload(**completion)
    assert list_keys(client) == ["key"]


def test_access_denied_by_the_store_is_503(cluster, member, client):
    put_body(client, "key", bytes(MIB))
    member.restart(empty_disk=True)
    with cluster.emulator.inject_fault("error", status=403, key_prefix=BLOB_PREFIX):
        with expect_s3_error(503):
            get_body(client, "key")
        with expect_s3_error(503):
            put_body(client, "other", b"1" * MIB)
    assert get_body(client, "key") == bytes(MIB)


def test_corrupt_blob_is_an_error_and_never_wrong_bytes(cluster, member, client):
    put_body(client, "key", random.Random(1).randbytes(MIB))
    member.restart(empty_disk=True)
    get_body(client, "key", Range="bytes=0-0")
    with (
        cluster.emulator.inject_fault("corrupt_body", key_prefix=BLOB_PREFIX),
        pytest.raises((client.exceptions.ClientError, ResponseStreamingError)) as raised,
    ):
        get_body(client, "key")
    assert "NoSuchKey" not in str(raised.value)


def test_configured_keys_and_their_scopes(cluster, tmp_path):
    configuration = tmp_path / "member.toml"
    configuration.write_text(
        '[[gateway-keys]]\naccess-key = "reader"\nsecret-key = "reader-secret"\nread-only = true\n'
    )
    member = cluster.start_member("writer", gateway=True, arguments=["--config", configuration])
    put_body(member.make_gateway_client(), "key", b"content")

    reader = make_s3_client(member.gateway_url, "reader", "reader-secret")
    for operation in [reader.put_object, reader.delete_object, reader.create_multipart_upload]:
        with expect_s3_error(403, "AccessDenied"):
            operation(Bucket=BUCKET, Key="key")
    assert get_body(reader, "key") == b"content"
    with expect_s3_error(403, "InvalidAccessKeyId"):
        get_body(make_s3_client(member.gateway_url, "unknown", "reader-secret"), "key")
