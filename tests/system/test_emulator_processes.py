"""An emulator of several processes. test_emulator.py and the S3 tests also run on one."""

import random
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
import urllib3
from botocore.exceptions import ClientError

from harness import BUCKET, wait_until
from harness.process import ReservedPort
from harness.s3_endpoint import S3Endpoint
from harness.stores import Emulator, Store
from history.checks import find_violations
from history.fleet import LocalFleet
from history.runner import LocalRunner, RunOptions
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

CONTENT = random.Random(0).randbytes(8 * MIB)


@pytest.fixture
def start_peers(tmp_path):
    """A function that starts a coordinator and returns two data processes on separate ports."""
    with ExitStack() as stack:

        def start(**options):
            ports = [stack.enter_context(closing(ReservedPort())) for _ in range(3)]
            arguments = ["--peers", ",".join(port.address for port in ports)]
            coordinator, *processes = (
                stack.enter_context(
                    closing(Emulator(tmp_path / f"{index}.log", arguments=arguments, **options))
                )
                for index in range(len(ports))
            )
            Store.start(coordinator)
            wait_until(ports[0].is_listening, "the coordinator listens")
            for process in processes:
                process.start()
            assert {urllib3.request("GET", port.url).status for port in ports} == {401}
            return processes

        yield start


def get_resident_size(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) * 1024


def test_object_with_pieces_in_every_process_outlives_its_sources(start_peers):
    first, second = (process.make_s3_client() for process in start_peers())
    put_body(first, "source", CONTENT)
    completion = upload_parts(first, "key", [CONTENT[1:]])
    upload = {name: completion[name] for name in ("Bucket", "Key", "UploadId")}
    copy = second.upload_part_copy(**upload, PartNumber=2, CopySource=f"{BUCKET}/source")
    last = second.upload_part(**upload, PartNumber=3, Body=CONTENT[:MIB])
    completion["MultipartUpload"]["Parts"] += [
        {"PartNumber": 2, "ETag": copy["CopyPartResult"]["ETag"]},
        {"PartNumber": 3, "ETag": last["ETag"]},
    ]
    second.complete_multipart_upload(**completion)
    first.copy_object(Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/key")
    second.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "key"}, {"Key": "source"}]})

    expected = CONTENT[1:] + CONTENT + CONTENT[:MIB]
    for client in (first, second):
        assert list_keys(client) == ["copy"]
        assert get_body(client, "copy") == expected
        assert get_body(client, "copy", Range=f"bytes=5-{16 * MIB}") == expected[5 : 16 * MIB + 1]


def test_concurrent_conditional_writes_lose_no_update(start_peers):
    def increment_counter(client):
        success_count = 0
        while success_count < 20:
            reply = client.get_object(Bucket=BUCKET, Key="counter")
            try:
                put_body(client, "counter", reply["Body"].read() + b"+", IfMatch=reply["ETag"])
                success_count += 1
            except ClientError as error:
                if error.response["Error"]["Code"] != "PreconditionFailed":
                    raise

    clients = [process.make_s3_client() for process in start_peers() * 2]
    put_body(clients[0], "counter", CONTENT[:100_000])
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(increment_counter, clients))
    assert get_body(clients[1], "counter") == CONTENT[:100_000] + b"+" * 80


def test_rules_conflicts_and_statistics_span_the_processes(start_peers):
    first, second = start_peers(latency="s3-strict")
    first.add_fault("throttle", max_count=2)
    for process in (first, second):
        with expect_s3_error(503):
            put_body(process.make_s3_client(), "key", CONTENT)

    # Its announced size keeps this write in progress for 11 s.
    endpoint, headers = S3Endpoint.from_store(first), {"If-None-Match": "*"}
    options = {"headers": headers, "payload_hash": "UNSIGNED-PAYLOAD"}
    with closing(send_header(endpoint, "PUT", f"{BUCKET}/key", range(10**9), **options)):
        wait_until(lambda: second.get_statistics()["requests"]["PUT"] == 3, "the PUT has arrived")
        with expect_s3_error(409):
            put_body(second.make_s3_client(), "key", IfNoneMatch="*")
    statistics = second.get_statistics()
    assert (statistics["fault_count"], statistics["conflict_count"]) == (2, 1)

    status, text = send_body(send_header(endpoint, "PUT", f"{BUCKET}/key", CONTENT), CONTENT[::-1])
    assert (status, "XAmzContentSHA256Mismatch" in text) == (400, True)
    assert second.list_objects() == {}


def test_bodies_stay_in_the_receiver_and_are_freed(start_peers):
    receiver, other = start_peers()
    if b"__sanitizer_" in Path(f"/proc/{receiver.pid}/exe").read_bytes():
        pytest.skip("a sanitizer retains freed memory")
    client, other_client = receiver.make_s3_client(), other.make_s3_client()
    keys = [f"key-{index}" for index in range(24)]
    for key in keys:
        put_body(client, key, CONTENT)
        assert get_body(other_client, key, Range="bytes=7-9") == CONTENT[7:10]
        with receiver.inject_fault("throttle"), expect_s3_error(503):
            put_body(client, key, CONTENT)
    assert get_resident_size(receiver) > 192 * MIB > 2 * get_resident_size(other)
    other_client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    wait_until(lambda: get_resident_size(receiver) < 128 * MIB, "the bodies' memory is returned")


@pytest.mark.fleet
@pytest.mark.long
def test_promises_hold_on_several_processes(start_cluster):
    cluster = start_cluster(
        latency="s3-strict", lease_ttl="5s", emulator_arguments=["--processes", "3"]
    )
    options = RunOptions(5, mean_delay=0.1, is_selected={"lose_replies", "stall_all"}.__contains__)
    fleet = LocalFleet(cluster, writer_count=2, reader_count=3)
    assert not find_violations(LocalRunner(fleet, options).record_history())
