"""A successful `backup` leaves a usable and current copy, and one follows a `repair`."""

import os

import pytest

from harness import BUCKET
from pool_objects import delete_object, flip_bit, insert_and_list_blobs

COPY_URL = f"s3://{BUCKET}/copy"


def run_backup(cluster, check=True):
    return cluster.run_cli("backup", *cluster.pool_arguments, "--to", COPY_URL, check=check)


def is_copy_intact(cluster):
    arguments = ["--pool", COPY_URL, "--endpoint", cluster.store.url]
    return cluster.run_cli("fsck", "--deep", *arguments, check=False).returncode == 0


@pytest.mark.parametrize("damage_object", [delete_object, flip_bit])
def test_backup_replaces_a_damaged_log_object(start_cluster, damage_object):
    cluster = start_cluster(gc_grace="600s")
    member = cluster.start_member("writer")
    # Long names make the member move its log from the head to a segment.
    for index in range(100):
        member.client.insert_part("t", f"{index:03}".ljust(900, "x"), {"data": b"1"})
    member.terminate()
    run_backup(cluster)
    damage_object(cluster, min(cluster.store.list_objects("copy/logs/")))
    assert not is_copy_intact(cluster)

    run_backup(cluster)

    is_intact = is_copy_intact(cluster)
    assert is_intact


@pytest.mark.parametrize("is_manifest_lost", [False, True])
def test_backup_succeeds_after_a_repair(start_cluster, is_manifest_lost):
    cluster = start_cluster(lease_ttl="5s")
    member = cluster.start_member("writer")
    (key,) = insert_and_list_blobs(cluster, member, "p", {"data": os.urandom(300_000)})
    member.client.collect_garbage()
    member.client.set_grace_window(600)  # No further round starts during the test.
    member.terminate()
    member.restart(empty_disk=True)
    (delete_object if is_manifest_lost else flip_bit)(cluster, key)
    assert "repair --deep" in run_backup(cluster, check=False).stderr
    cluster.run_cli("repair", "--deep", *cluster.pool_arguments)

    result = run_backup(cluster, check=False)

    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("has_failed_delete", [False, True])
def test_successful_backup_has_no_erased_blob(cluster, member, has_failed_delete):
    member.client.insert_part("t", "p", {"data": os.urandom(300_000)})
    run_backup(cluster)
    member.client.drop_part("t", "p")
    member.client.collect_garbage(erase=True)
    if has_failed_delete:
        cluster.emulator.add_fault("partial_delete", key_prefix="copy/blobs/", max_count=1)

    result = run_backup(cluster, check=False)

    blobs = cluster.store.list_objects("copy/blobs/")
    assert result.returncode != 0 or not blobs
