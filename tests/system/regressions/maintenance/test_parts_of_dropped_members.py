"""The operator's tools cover the parts that outlive a dropped member."""

import os

import pytest

from blobpool import BlobpoolError
from harness import BUCKET, wait_until
from pool_checks import wait_for_parts
from pool_objects import delete_object, insert_and_list_blobs
from replication_support import drop_member

COPY_URL = f"s3://{BUCKET}/copy"
FILES = {"data": os.urandom(400_000)}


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


def test_tools_report_a_lost_blob_that_a_stopped_follower_needs(cluster, member):
    create_stopped_follower(cluster, member)
    blob_keys = insert_and_list_blobs(cluster, member, "second", FILES)
    member.terminate()
    for key in blob_keys:
        delete_object(cluster, key)

    exit_statuses = [
        cluster.run_cli(*command, *cluster.pool_arguments, check=False).returncode
        for command in [("fsck", "--deep"), ("backup", "--to", COPY_URL)]
    ]
    assert exit_statuses == [1, 1]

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
    if is_old_writer_dropped:
        drop_member(cluster, member)
    reader.terminate()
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
