"""`backup` updates a copy that members have only read."""

import os
from contextlib import nullcontext

import pytest

from harness import BUCKET, POOL_URL, wait_until
from known_bugs import xfail_known_bug
from pool_checks import collect_dead_blobs, wait_for_parts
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
        for _ in range(GENERATION_COUNT):  # Each round can start a repacking pass.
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
    if result.returncode != 0:
        assert result.returncode == 1 and "use another prefix" in result.stderr, result.stderr
    known_bug = xfail_known_bug("damaged_log_blocks_update_of_read_backup")
    with known_bug if is_copy_read else nullcontext():
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("is_writer_dropped", [False, True])
@pytest.mark.parametrize("is_promoted_in_copy", [False, True])
def test_backup_does_not_undo_a_promotion(cluster, member, is_promoted_in_copy, is_writer_dropped):
    spare = cluster.start_member("spare", follow=[member.name])
    member.client.insert_part("t", "p", {"data": b"1"})
    wait_for_parts(spare, {("t", "p")})
    member.terminate()
    promote = spare.client.promote
    if is_writer_dropped:

        def promote(name):
            cluster.run_cli("member", "drop", name, "--to", "spare", "--server", spare.url)

    if not is_promoted_in_copy:
        promote(member.name)
    spare.terminate()
    run_backup(cluster)
    spare.command[spare.command.index(POOL_URL)] = COPY_URL
    spare.restart()
    if is_promoted_in_copy:
        promote(member.name)
    spare.client.drop_part("t", "absent")
    spare.terminate()

    result = update_backup(cluster)
    assert (result.returncode != 0) == is_promoted_in_copy, result.stderr
    assert ("a member has been promoted" in result.stderr) == is_promoted_in_copy


def test_backup_refuses_another_copy_of_the_same_pool(cluster, member):
    older_url = f"s3://{BUCKET}/older"
    cluster.run_cli("backup", *cluster.pool_arguments, "--to", older_url)
    member.client.insert_part("t", "p", {"data": b"1"})
    run_backup(cluster)
    arguments = ["backup", "--pool", older_url, "--endpoint", cluster.store.url, "--to"]

    result = cluster.run_cli(*arguments, COPY_URL, check=False)
    assert start_member_on_copy(cluster, member.name).client.read_part("t", "p") == {"data": b"1"}
    assert "not a backup" in result.stderr
    for _ in range(2):  # Creates a backup of the copy, and updates it.
        cluster.run_cli(*arguments, f"s3://{BUCKET}/chained")
