"""A head write that the store applies after the lease has lapsed is never visible."""

import json
from contextlib import suppress

import pytest

from blobpool import TransientError
from harness import BUCKET, wait_until
from known_bugs import xfail_known_race
from pool_objects import get_head_key, get_member_info, inspect_object


def kill_writer_before_late_commit_write(start_cluster):
    """Returns the writer, and whether the late write is a commit write."""
    cluster = start_cluster(emulator_arguments=["--last-modified", "arrival"])
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")
    head_writes = {"key_prefix": head_key, "operations": ["conditional_put"]}
    s3_client = cluster.store.make_s3_client()

    def get_etag():
        return s3_client.head_object(Bucket=BUCKET, Key=head_key)["ETag"]

    def is_committed():
        head = json.loads(inspect_object(cluster, head_key))["content"]
        return "commit_deadline_ms" in head and not head["is_prepare"]

    etag = get_etag()
    # The next two head writes after a renewal are the insert's prepare and commit writes.
    wait_until(lambda: get_etag() != etag, "a renewal", interval=0.01)
    with (
        cluster.emulator.inject_fault(
            "stall", delay_seconds=25, skip_count=1, max_count=1, **head_writes
        ),
        cluster.emulator.inject_fault("throttle", skip_count=2, **head_writes),
    ):
        with pytest.raises(TransientError, match="outcome_unknown"):
            writer.make_client(retry_timeout=0).insert_part("events", "late", {"data": b"late"})
        writer.kill()
        wait_until(lambda: get_member_info(cluster, "writer")["state"] == "expired", "the lapse")
        with suppress(TimeoutError):
            wait_until(is_committed, "the commit write lands", timeout=25)
    # If the fault has stalled a hedge of the prepare write instead, the batch is only prepared.
    return writer, is_committed()


def test_late_commit_write_of_a_dead_holder_is_void(start_cluster):
    writer, has_commit_write = kill_writer_before_late_commit_write(start_cluster)
    writer.restart()
    assert not writer.client.list_tables()
    assert len(writer.client.get_status().void_snapshots) == int(has_commit_write)


def is_late_write_void_without_registers(start_cluster):
    writer, has_commit_write = kill_writer_before_late_commit_write(start_cluster)
    writer.erase_shared_memory()
    writer.restart()
    tables = writer.client.list_tables()
    assert has_commit_write or not tables
    return not tables


def test_late_commit_write_is_void_after_the_loss_of_every_register(start_cluster):
    xfail_known_race(
        "late_commit_of_dead_holder_is_visible",
        lambda: is_late_write_void_without_registers(start_cluster),
        max_attempt_count=6,
    )
