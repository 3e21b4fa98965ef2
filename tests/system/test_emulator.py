"""The emulator's faults, statistics and storage options, over HTTP."""

import hashlib
import socket
import struct
import time

import pytest
from botocore.exceptions import (
    ConnectionClosedError,
    EndpointConnectionError,
    ReadTimeoutError,
    ResponseStreamingError,
)

from harness import BUCKET, wait_until
from harness.s3_endpoint import S3Endpoint
from s3_support import (
    MIB,
    expect_s3_error,
    get_body,
    list_keys,
    put_body,
    send_header,
    upload_parts,
)


@pytest.fixture(autouse=True, params=["", "3"], ids=["one_process", "several_processes"])
def set_process_count(request, monkeypatch):
    monkeypatch.setenv("BLOBPOOL_STORE_PROCESSES", request.param)


@pytest.fixture
def client(emulator):
    return emulator.make_s3_client()


@pytest.fixture
def start_emulator(start_cluster):
    def start(*arguments, **options):
        return start_cluster(initialize=False, emulator_arguments=arguments, **options).emulator

    return start


def test_rule_affects_only_matching_requests(emulator, client):
    other_client = S3Endpoint.from_store(emulator, "other").make_client()
    rule = {"access_key": "other", "key_prefix": "a/", "operations": ["conditional_put"]}
    fault_id = emulator.add_fault("throttle", **rule)
    put_body(client, "a/1", IfNoneMatch="*")
    put_body(other_client, "b/1", IfNoneMatch="*")
    put_body(other_client, "a/2")
    with expect_s3_error(503, "SlowDown"):
        put_body(other_client, "a/3", b"x" * 3 * MIB, IfNoneMatch="*")
    assert emulator.request_admin("DELETE", f"faults/{fault_id}")["affected_count"] == 1
    put_body(other_client, "a/3", IfNoneMatch="*")

    statistics = emulator.get_statistics("a/")
    assert statistics["requests"] == {"PUT": 4, "GET": 0, "HEAD": 0, "LIST": 0, "DELETE": 0}
    assert statistics["by_access_key"]["other"]["bytes_received"] == 3 * MIB + 8
    assert (statistics["object_count"], statistics["stored_bytes"]) == (3, 12)
    assert (statistics["fault_count"], statistics["cost_usd"]) == (1, pytest.approx(20e-6))


def test_batch_delete_is_throttled_per_key(emulator, client):
    emulator.add_fault("throttle", max_requests_per_second=2)
    client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "key"}] * 1000})
    with expect_s3_error(503):
        put_body(client, "key")


def test_stalled_write_is_applied_after_client_and_rule_are_gone(emulator, client):
    with emulator.inject_fault("stall", delay_seconds=3):
        with pytest.raises(ReadTimeoutError):
            put_body(emulator.make_s3_client(read_timeout=0.2), "key")
        wait_until(lambda: emulator.get_statistics()["fault_count"], "the request has arrived")
    wait_until(lambda: list_keys(client), "the write is applied")


def test_write_is_applied_before_its_reply_fails(emulator, client):
    with emulator.inject_fault("lost_reply"), pytest.raises(ConnectionClosedError):
        put_body(client, "lost")
    with emulator.inject_fault("error", status=409, applied_probability=1), expect_s3_error(409):
        put_body(client, "conflict")
    with emulator.inject_fault("error", status=500), expect_s3_error(500, "InternalError"):
        put_body(client, "not applied")
    assert list_keys(client) == ["conflict", "lost"]
    emulator.add_fault("stall_reply", delay_seconds=600, operations=["put"])
    with pytest.raises(ReadTimeoutError):
        put_body(emulator.make_s3_client(read_timeout=0.2), "stalled")
    wait_until(lambda: "stalled" in list_keys(client), "the write is applied")


@pytest.mark.parametrize("size", [1000, MIB])
def test_body_faults(emulator, size):
    client = emulator.make_s3_client(response_checksum_validation="when_required")
    put_body(client, "key", bytes(size))
    with emulator.inject_fault("corrupt_body"):
        assert int.from_bytes(get_body(client, "key"), "big").bit_count() == 1
    with emulator.inject_fault("truncate_body"), pytest.raises(ResponseStreamingError):
        get_body(client, "key")


def test_listing_and_delete_faults(emulator, client):
    keys = [f"key-{index:02}" for index in range(20)]
    for key in keys:
        put_body(client, key)
    with emulator.inject_fault("short_list", max_count=1):
        assert list_keys(client) == keys
    assert emulator.get_statistics()["requests"]["LIST"] == 2
    with emulator.inject_fault("omit_list_keys"):
        assert set(list_keys(client)) < set(keys)
    with emulator.inject_fault("partial_delete"):
        reply = client.delete_objects(
            Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]}
        )
    assert [error["Key"] for error in reply["Errors"]] == list_keys(client)


def test_bandwidth_rule_slows_both_directions_and_drops_abandoned_uploads(emulator, client):
    body = bytes(MIB)
    emulator.add_fault("bandwidth", bytes_per_second=2 * MIB)
    start = time.monotonic()
    put_body(client, "key", body)
    assert get_body(client, "key") == body
    assert time.monotonic() - start >= 1

    emulator.add_fault("bandwidth", bytes_per_second=1000, key_prefix="abandoned")
    connection = send_header(S3Endpoint.from_store(emulator), "PUT", f"{BUCKET}/abandoned", body)
    connection.send(body)
    connection.close()
    wait_until(lambda: emulator.get_statistics()["bytes_received"] == 2 * MIB, "the upload ends")
    assert list_keys(client) == ["key"]


@pytest.mark.parametrize(
    ("rule", "field"),
    [
        ({"kind": "unknown"}, "kind"),
        ({"kind": "stall"}, "delay_seconds"),
        ({"kind": "error", "probability": 2}, "probability"),
        ({"kind": "error", "operations": "get"}, "operations"),
        ({"kind": "error", "duration": 5}, "duration"),
    ],
)
def test_invalid_rule_is_refused_by_field_name(emulator, rule, field):
    with pytest.raises(RuntimeError, match=f"400 .*{field}"):
        emulator.add_fault(**rule)


def test_objects_in_memory_survive_refused_connections(start_cluster):
    emulator = start_cluster(initialize=False).emulator
    client = emulator.make_s3_client()
    put_body(client, "key", b"body")
    with socket.create_connection(("127.0.0.1", emulator.port.number), timeout=60) as connection:
        put_body(emulator.make_s3_client(), "accepted after the connection")
        with emulator.refuse_connections():
            assert connection.recv(1) == b""
            with pytest.raises(EndpointConnectionError):
                emulator.make_s3_client().head_object(Bucket=BUCKET, Key="key")
    assert client.get_object(Bucket=BUCKET, Key="key")["Body"].read() == b"body"


def test_data_directory_survives_kill_and_frees_deleted_files(start_cluster):
    cluster = start_cluster(initialize=False, is_persistent=True)
    emulator, client = cluster.emulator, cluster.emulator.make_s3_client()
    bodies = [b"a" * 5 * MIB, b"tail"]
    client.complete_multipart_upload(**upload_parts(client, "first", bodies, Metadata={"a": "b"}))
    client.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/first")
    client.delete_object(Bucket=BUCKET, Key="first")
    upload_parts(client, "unfinished", [b"part"])
    put_body(client, "empty", b"")
    client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    expected = client.list_objects_v2(Bucket=BUCKET)["Contents"]

    for _ in range(2):
        emulator.kill()
        with (cluster.directory / "store/journal").open("a") as journal:
            journal.write('["bucket","torn record",{"si')
        emulator.start()
        assert client.list_objects_v2(Bucket=BUCKET)["Contents"] == expected
    assert get_body(client, "copy") == b"".join(bodies)
    assert client.head_object(Bucket=BUCKET, Key="copy")["Metadata"] == {"a": "b"}
    assert client.get_bucket_versioning(Bucket=BUCKET)["Status"] == "Enabled"
    client.delete_object(Bucket=BUCKET, Key="copy")
    assert list((cluster.directory / "store/files").iterdir()) == []


def test_random_etags_and_ignored_conditions(start_emulator):
    client = start_emulator("--etag", "random", "--ignore-conditions").make_s3_client()
    assert put_body(client, "key") != put_body(client, "key", IfNoneMatch="*")


def test_connection_above_the_limit_is_refused(start_emulator):
    emulator = start_emulator("--max-connections", "1")
    first_client = emulator.make_s3_client(retries={"max_attempts": 8})
    put_body(first_client, "key")
    with expect_s3_error(503, "SlowDown"):
        put_body(emulator.make_s3_client(), "key")


def test_sampling_keeps_only_the_tail_and_refuses_other_reads(start_emulator):
    arguments = ["--sample-prefix", "blobs/", "--sample-fraction", "0", "--sample-tail-size", "4"]
    emulator = start_emulator(*arguments)
    client, body = emulator.make_s3_client(), bytes(3 * MIB) + b"tail"
    for key in ["blobs/1", "logs/1"]:
        put_body(client, key, body)
    assert emulator.get_statistics("blobs/")["stored_bytes"] == len(body)
    assert get_body(client, "logs/1") == body
    assert get_body(client, "blobs/1", Range="bytes=-4") == b"tail"
    with expect_s3_error(403, "InvalidObjectState"):
        get_body(client, "blobs/1", Range="bytes=-5")


def test_placeholders_are_listed_and_deleted_as_objects(emulator, client):
    hashes = [hashlib.sha256(b"%d" % index).digest() for index in range(2500)]
    records = b"".join(struct.pack("<32sI", digest, 7) for digest in hashes)
    emulator.request_admin("POST", f"placeholders?bucket={BUCKET}&directory=blobs/", body=records)
    keys = sorted(f"blobs/{digest.hex()}" for digest in hashes)
    assert emulator.list_objects() == dict.fromkeys(keys, 7)
    client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys[:1000]]})
    assert list_keys(client) == keys[1000:]
    assert emulator.get_statistics()["stored_bytes"] == 1500 * 7
