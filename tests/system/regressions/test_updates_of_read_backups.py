"""`backup` updates a copy that members have only read."""

import os
from contextlib import nullcontext

import pytest

from harness import BUCKET, POOL_URL, wait_until
from known_bugs import xfail_known_bug
from pool_checks import collect_dead_blobs
from pool_objects import delete_object, read_object

COPY_URL = f"s3://{BUCKET}/copy"
# More than an erasure takes.
GENERATION_COUNT = 16


def run_backup(cluster, check=True):
    return cluster.run_cli("backup", *cluster.pool_arguments, "--to", COPY_URL, check=check)


def update_backup(cluster):
    """Returns the first run that no lease in the copy has refused."""

    def attempt_update():
        result = run_backup(cluster, check=False)
        return None if "runs on the backup" in result.stderr else result

    return wait_until(attempt_update, "the leases in the copy have ended")


def start_member_on_copy(cluster, name):
    member = cluster.create_member(name)
    member.command[member.command.index(POOL_URL)] = COPY_URL
    member.restart()
    return member


def find_copied_blobs(cluster, content):
    keys = cluster.store.list_objects("copy/blobs/")
    return [key for key in keys if content in read_object(cluster, key)]


@pytest.mark.parametrize("is_copy_read", [False, True])
def test_backup_deletes_erased_bytes_that_the_copy_has_repacked(cluster, is_copy_read):
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    content = os.urandom(100_000)
    writer.client.insert_part("t", "base", {"kept": content, "removed": os.urandom(100_000)})
    writer.client.insert_part(
        "t", "p", {"added": b"1"}, base="base", remove=["removed"], replace=["base"]
    )
    run_backup(cluster)
    if is_copy_read:
        collector = start_member_on_copy(cluster, "collector")
        for _ in range(GENERATION_COUNT):
            collector.client.collect_garbage()
        copied_writer = start_member_on_copy(cluster, "writer")
        # Each round starts a pass of the repacker.
        for _ in range(GENERATION_COUNT):
            copied_writer.client.collect_garbage()
        copied_writer.terminate()
        collector.terminate()
    writer.client.drop_part("t", "p")
    cluster.run_cli("gc", "--erase", *cluster.pool_arguments)

    assert update_backup(cluster).returncode == 0
    assert not find_copied_blobs(cluster, content)


@pytest.mark.parametrize("is_copy_read", [False, True])
def test_backup_replaces_lost_log_objects(cluster, member, is_copy_read):
    for index in range(300):
        member.client.insert_part("t", str(index), {"data": os.urandom(8)})
    run_backup(cluster)
    if is_copy_read:
        copied_writer = start_member_on_copy(cluster, "writer")
        # Advances the log without changing a ref.
        copied_writer.client.drop_part("t", "absent")
        collect_dead_blobs(copied_writer)  # Causes a checkpoint.
        copied_writer.terminate()
    for key in cluster.store.list_objects("copy/logs/"):
        delete_object(cluster, key)

    result = update_backup(cluster)
    known_bug = xfail_known_bug("damaged_log_blocks_update_of_read_backup", is_race=True)
    with known_bug if is_copy_read else nullcontext():
        assert result.returncode == 0, result.stderr
