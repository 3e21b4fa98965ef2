"""The mount, the API and the gateway keep and order each other's writes."""

import errno
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from botocore.exceptions import ClientError

from harness import BLOB_PREFIX
from mount_objects import get_object, list_part_names, put_object
from mount_support import expect_errno, get_metric, sync_path, write_files


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def test_closed_file_precedes_a_later_put_of_another_key(cluster, member):
    cluster.emulator.add_fault("stall", delay_seconds=3, key_prefix=BLOB_PREFIX, operations=["put"])
    write_files(member.mount / "events/day", {"rows": random.Random(1).randbytes(300_000)})
    put_object(member, "day/_SUCCESS", b"")
    member.restart()
    names = list_part_names(member)
    assert "day/rows" in names


def test_upload_of_a_closed_file_delays_no_write_of_another_table(cluster, member):
    client = member.make_client(retry_timeout=0)
    client.insert_part("orders", "p0", {"data": b"claimed"})
    with cluster.emulator.inject_fault(
        "bandwidth", bytes_per_second=1000, key_prefix=BLOB_PREFIX, operations=["put"]
    ):
        write_files(member.mount / "events/day", {"rows": random.Random(1).randbytes(20_000_000)})
        client.insert_part("orders", "p1", {"data": b"small"})
        member.make_gateway_client(retries={"total_max_attempts": 1}).put_object(
            Bucket="orders", Key="_SUCCESS", Body=b""
        )
        assert get_metric(member, "mount_pending_transactions") > 0


def test_staging_directory_keeps_a_hidden_part_with_its_name(member):
    staging = member.mount / "events/tmp_day"
    write_files(staging, {"rows": b"file"})
    member.client.insert_part("events", "tmp_day", {"data": b"part"})
    with expect_errno(errno.EEXIST):
        sync_path(staging)
    (member.mount / "events/file").touch()
    with expect_errno(errno.EEXIST):
        (member.mount / "events/file").rename(staging / "file")
    files = member.client.read_part("events", "tmp_day")
    assert files == {"data": b"part"}


def test_staging_directory_keeps_the_metadata_of_its_parents_marker(member):
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    member.make_gateway_client().put_object(Bucket="events", Key="day/", Metadata={"owner": "etl"})
    member.restart()
    (directory / "tmp_p1").mkdir()
    sync_path(member.mount)
    metadata = member.make_gateway_client().head_object(Bucket="events", Key="day/")["Metadata"]
    assert metadata == {"owner": "etl"}


def test_rename_checks_the_path_length_in_an_unloaded_part(member):
    table = member.mount / "events"
    write_files(table / "month/day", {"/".join(["a" * 240] * 4): b"file"})
    sync_path(table / "month/day")
    member.restart()
    error_number = 0
    try:
        directory = (table / "month").rename(table / ("m" * 200))
        (directory / "day/tmp_p1").mkdir()
        sync_path(member.mount)
    except OSError as error:
        error_number = error.errno
    assert error_number in (0, errno.ENAMETOOLONG)


def test_key_exists_while_a_part_replaces_a_nested_one(member):
    gateway = member.make_gateway_client()
    member.client.insert_part("events", "day/hour", {"rows": b"rows"})
    is_stopped = threading.Event()
    statuses = set()

    def read_key():
        while not is_stopped.is_set():
            try:
                gateway.head_object(Bucket="events", Key="day/hour/rows")
            except ClientError as error:
                statuses.add(error.response["ResponseMetadata"]["HTTPStatusCode"])

    with ThreadPoolExecutor() as executor:
        reads = [executor.submit(read_key) for _ in range(3)]
        try:
            for _ in range(100):
                member.client.insert_part(
                    "events", "day", {"hour/rows": b"rows"}, replace=["day/hour"]
                )
                member.client.insert_part("events", "day/hour", {"rows": b"rows"}, replace=["day"])
                if 404 in statuses:
                    break
        finally:
            is_stopped.set()
        for read in reads:
            read.result()
    assert 404 not in statuses


def test_rename_succeeds_while_its_files_are_closed(member):
    staging = member.mount / "events/tmp_p1"
    staging.mkdir(parents=True)
    descriptors = [
        os.open(staging / f"file_{index}", os.O_RDWR | os.O_CREAT) for index in range(400)
    ]
    with ThreadPoolExecutor() as executor:
        rename = executor.submit(staging.rename, staging.with_name("p1"))
        for descriptor in descriptors:
            os.close(descriptor)
            time.sleep(0.003)
        error = rename.exception()
    assert error is None


@pytest.mark.parametrize("operation", ["put", "create", "delete"])
def test_gateway_write_overlaps_the_fsync_of_its_directory(cluster, member, operation):
    gateway = member.make_gateway_client()
    name = {"Bucket": "events", "Key": "day/rows"}
    send_request = {
        "put": lambda: gateway.put_object(**name, Body=b"put"),
        "create": lambda: gateway.put_object(**name, Body=b"put", IfNoneMatch="*"),
        "delete": lambda: gateway.delete_object(**name),
    }[operation]
    directory = member.mount / "events/day"
    write_files(directory, {"other": b"other"})
    sync_path(member.mount)
    with (
        cluster.emulator.inject_fault("stall", delay_seconds=0.5, operations=["put"]),
        ThreadPoolExecutor() as executor,
    ):
        (directory / "rows").write_bytes(b"first")
        request = executor.submit(send_request)
        # The request waits for the commit of `rows`.
        wait([request], timeout=0.25)
        sync_path(directory)
        if operation == "create":
            with pytest.raises(ClientError, match="PreconditionFailed"):
                request.result()
            return
        request.result()
    if operation != "delete":
        (directory / "rows").write_bytes(b"last")
    sync_path(member.mount)
    entries = gateway.list_objects_v2(Bucket="events", Prefix="day/rows").get("Contents", [])
    contents = [get_object(member, entry["Key"]) for entry in entries]
    assert contents == ([] if operation == "delete" else [b"last"])
