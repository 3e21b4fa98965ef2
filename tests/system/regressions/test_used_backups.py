"""A backup stays right after members have run on it, and after an erasure."""

import os
from contextlib import nullcontext, suppress

import pytest

from blobpool import BlobpoolError
from harness import BUCKET, POOL_URL, wait_until
from known_bugs import xfail_known_bug
from pool_checks import wait_for_parts
from pool_objects import delete_object
from store_proxy import run_store_proxy

COPY_URL = f"s3://{BUCKET}/copy"


def run_backup(cluster, check=True):
    return cluster.run_cli("backup", *cluster.pool_arguments, "--to", COPY_URL, check=check)


def start_member_on_copy(cluster, name, endpoint, follow=()):
    member = cluster.create_member(name, follow=follow)
    replacements = {POOL_URL: COPY_URL, cluster.store.url: endpoint}
    member.command = [replacements.get(argument, argument) for argument in member.command]
    member.restart()
    return member


@pytest.mark.parametrize("is_delete_delayed", [False, True])
def test_updated_backup_survives_a_delete_of_its_collector(cluster, member, is_delete_delayed):
    reader = cluster.start_member("reader", follow=["writer"])
    member.client.insert_part("t", "p", {"data": os.urandom(300_000)})
    wait_for_parts(reader, {("t", "p")})
    reader.client.insert_part("own", "p", {"data": b"1"})  # Makes the relink durable.
    reader.terminate()
    member.client.drop_part("t", "p")
    run_backup(cluster)
    blob_sizes = cluster.store.list_objects("copy/blobs/")
    blob_key = max(blob_sizes, key=blob_sizes.get)
    pending_deletes = []

    def defer_delete(request):
        """Replies as a gateway does whose request to the store is still in flight."""
        if request.method != "POST" or blob_key.encode() not in request.data:
            return None
        pending_deletes.append(request)
        return 504, "GatewayTimeout"

    with run_store_proxy(cluster.store.url, defer_delete) as endpoint:
        copied_reader = start_member_on_copy(cluster, "reader", endpoint, follow=["writer"])
        wait_until(lambda: pending_deletes, "the copy's collector deletes the blob", timeout=300)
        copied_reader.terminate()
    if not is_delete_delayed:
        delete_object(cluster, blob_key)
    wait_until(lambda: run_backup(cluster, check=False).returncode == 0, "the copy is updated")
    if is_delete_delayed:
        delete_object(cluster, blob_key)

    result = cluster.run_cli(
        "fsck", "--pool", COPY_URL, "--endpoint", cluster.store.url, check=False
    )
    known_bug = xfail_known_bug("late_delete_damages_updated_backup")
    with known_bug if is_delete_delayed else nullcontext():
        assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("is_write_copied", [False, True])
def test_read_on_a_backup_reflects_its_min_position_or_fails(cluster, member, is_write_copied):
    member.client.insert_part("t", "first", {"data": b"1"})
    run_backup(cluster)
    position = member.client.insert_part("t", "second", {"data": b"2"}).position
    if is_write_copied:
        run_backup(cluster)
    member.kill()
    client = start_member_on_copy(cluster, "writer", cluster.store.url).client
    for index in range(10):
        client.insert_part("other", str(index), {"data": b"3"})

    known_bug = xfail_known_bug("min_position_accepts_write_lost_by_backup")
    allowed_errors = () if is_write_copied else (BlobpoolError,)
    with nullcontext() if is_write_copied else known_bug, suppress(*allowed_errors):
        assert "second" in [part.name for part in client.list_parts("t", min_position=position)]


@pytest.mark.parametrize("is_key_omitted", [False, True])
def test_successful_backup_has_no_unlisted_erased_blob(cluster, member, is_key_omitted):
    member.client.insert_part("t", "p", {"data": os.urandom(300_000)})
    run_backup(cluster)
    member.client.drop_part("t", "p")
    member.client.collect_garbage(erase=True)
    if is_key_omitted:
        cluster.emulator.add_fault("omit_list_keys", key_prefix="copy/blobs/")

    result = run_backup(cluster, check=not is_key_omitted)
    cluster.emulator.clear_faults()

    with xfail_known_bug("backup_keeps_unlisted_erased_blob") if is_key_omitted else nullcontext():
        assert result.returncode != 0 or not cluster.store.list_objects("copy/blobs/")
