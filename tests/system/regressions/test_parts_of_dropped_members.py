"""The operator's tools cover the parts that outlive a dropped member."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from blobpool import BlobpoolError
from harness import BUCKET, POOL_URL, wait_until
from pool_checks import collect_dead_blobs, wait_for_parts
from pool_objects import delete_object, get_head_key, insert_and_list_blobs
from store_proxy import run_store_proxy

COPY_URL = f"s3://{BUCKET}/copy"
FILES = {"data": os.urandom(400_000)}
# A backup reads each head three times, and copies the second version.
HEAD_READ_COUNT = 3


def drop_member(cluster, member):
    member.terminate()
    arguments = ["member", "drop", member.name, *cluster.pool_arguments]
    wait_until(
        lambda: cluster.run_cli(*arguments, check=False).returncode == 0, f"{member} is dropped"
    )


def create_stopped_follower(cluster, writer):
    reader = cluster.start_member("reader", follow=[writer.name])
    writer.client.insert_part("t", "first", {"data": b"1"})
    wait_for_parts(reader, {("t", "first")})
    reader.terminate()
    return reader


def get_result_or_error_code(function, *arguments, **options):
    try:
        return function(*arguments, **options)
    except BlobpoolError as error:
        return error.code


@pytest.mark.parametrize("is_stalled", [False, True])
def test_backup_has_the_parts_that_a_stopped_follower_needs(cluster, member, is_stalled):
    collector = cluster.start_member("collector")
    reader = create_stopped_follower(cluster, member)
    member.client.insert_part("t", "second", FILES)
    head_key = get_head_key(cluster, member.name)
    drop_member(cluster, member)
    head_reads = []
    has_read_heads, may_continue = threading.Event(), threading.Event()

    def stall_request(request):
        if request.url.endswith(head_key):
            head_reads.append(request)
        elif len(head_reads) >= HEAD_READ_COUNT:
            has_read_heads.set()
            may_continue.wait()

    with (
        run_store_proxy(cluster.store.url, stall_request) as endpoint,
        ThreadPoolExecutor() as executor,
    ):
        backup = executor.submit(
            cluster.run_cli,
            *("backup", "--pool", POOL_URL, "--endpoint", endpoint),
            *("--to", COPY_URL, "--to-endpoint", cluster.store.url),
            check=False,
        )
        try:
            wait_until(lambda: has_read_heads.is_set() or backup.done(), "the heads are read")
            if is_stalled:
                collect_dead_blobs(collector)
        finally:
            may_continue.set()
    if backup.result().returncode != 0:
        cluster.run_cli("backup", *cluster.pool_arguments, "--to", COPY_URL)
    reader.command[reader.command.index(POOL_URL)] = COPY_URL
    collector.command[collector.command.index(POOL_URL)] = COPY_URL
    collector.restart()
    collect_dead_blobs(collector)
    reader.restart()

    result = get_result_or_error_code(reader.client.read_part, "t", "second")
    assert result == FILES


@pytest.mark.parametrize("is_writer_dropped", [False, True])
def test_tools_report_a_lost_blob_that_a_stopped_follower_needs(cluster, member, is_writer_dropped):
    reader = create_stopped_follower(cluster, member)
    blob_keys = insert_and_list_blobs(cluster, member, "second", FILES)
    if is_writer_dropped:
        drop_member(cluster, member)
    else:
        member.terminate()
    for key in blob_keys:
        delete_object(cluster, key)

    exit_statuses = [
        cluster.run_cli(*command, *cluster.pool_arguments, check=False).returncode
        for command in [("fsck", "--deep"), ("backup", "--to", COPY_URL)]
    ]
    assert exit_statuses == [1, 1]

    if is_writer_dropped:
        result = cluster.run_cli("repair", *cluster.pool_arguments, check=False)
        assert "start or drop those" in result.stderr
        cluster.run_cli("member", "drop", reader.name, *cluster.pool_arguments)
    cluster.run_cli("repair", *cluster.pool_arguments)
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)


@pytest.mark.parametrize("is_old_writer_dropped", [False, True])
def test_restore_refuses_a_conflict_with_a_promoted_part(cluster, member, is_old_writer_dropped):
    other_writer = cluster.start_member("other")
    member.client.insert_part("t", "p", {"data": b"promoted"})
    cluster.start_member("successor").client.promote(member.name)
    other_writer.client.insert_part("t", "p", {"data": b"other"})
    reader = cluster.start_member("reader", follow=[member.name, other_writer.name])
    wait_until(
        lambda: get_result_or_error_code(reader.client.read_part, "t", "p") == "conflict",
        "the reader has both contents",
    )
    reader.terminate()
    if is_old_writer_dropped:
        drop_member(cluster, member)
    reader.command += ["--snapshot-interval", "1s", "--snapshot-retention", "1h"]
    reader.restart()
    snapshots = wait_until(reader.client.list_snapshots, "a scheduled snapshot exists")
    assert get_result_or_error_code(reader.client.read_part, "t", "p") == "conflict"

    name = snapshots[-1].name
    results = [
        get_result_or_error_code(reader.client.read_part, "t", "p", snapshot=name),
        get_result_or_error_code(reader.client.restore_snapshot, name, to_table="restored"),
    ]
    assert results == ["conflict", "conflict"]
