"""A backup stays right after members have run on it, and after an erasure."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from blobpool import BlobpoolError
from harness import BUCKET, POOL_URL, wait_until
from pool_checks import wait_for_parts
from pool_objects import delete_object
from store_proxy import run_store_proxy

COPY_URL = f"s3://{BUCKET}/copy"
# A dropped blob is dead after three generations.
ROUND_COUNT = 5


def run_collector_rounds(member):
    return [member.client.collect_garbage() for _ in range(ROUND_COUNT)]


def run_backup(cluster, check=True):
    return cluster.run_cli("backup", *cluster.pool_arguments, "--to", COPY_URL, check=check)


def start_member_on_copy(cluster, name, endpoint, follow=()):
    member = cluster.create_member(name, follow=follow)
    replacements = {POOL_URL: COPY_URL, cluster.store.url: endpoint}
    member.command = [replacements.get(argument, argument) for argument in member.command]
    member.restart()
    return member


def back_up_with_lagging_reader(cluster, member):
    """Returns the key of a blob in the copy that only the stopped member `reader` names."""
    reader = cluster.start_member("reader", follow=["writer"])
    member.client.insert_part("t", "p", {"data": os.urandom(300_000)})
    wait_for_parts(reader, {("t", "p")})
    reader.client.insert_part("own", "p", {"data": b"1"})  # Makes the relink durable.
    reader.terminate()
    member.client.drop_part("t", "p")
    run_backup(cluster)
    blob_sizes = cluster.store.list_objects("copy/blobs/")
    return max(blob_sizes, key=blob_sizes.get)


@pytest.mark.parametrize("is_delete_delayed", [False, True])
def test_updated_backup_survives_a_delete_of_its_collector(cluster, member, is_delete_delayed):
    blob_key = back_up_with_lagging_reader(cluster, member)
    pending_deletes = []

    def defer_delete(request):
        """Replies as a gateway does whose request to the store is still in flight."""
        if request.method != "POST" or blob_key.encode() not in request.data:
            return None
        pending_deletes.append(request)
        return 504, "GatewayTimeout"

    with run_store_proxy(cluster.store.url, defer_delete) as endpoint:
        copied_reader = start_member_on_copy(cluster, "reader", endpoint, follow=["writer"])
        wait_for_parts(copied_reader, {("own", "p")})
        copied_reader.terminate()  # Makes the drop durable.
        copied_reader.restart()
        with ThreadPoolExecutor() as executor:
            collection = executor.submit(run_collector_rounds, copied_reader)
            wait_until(
                lambda: pending_deletes or collection.done(),
                "the copy's collector deletes the blob, or has deleted all garbage",
                timeout=300,
            )
            assert pending_deletes or collection.result()
            copied_reader.terminate()
    if pending_deletes and not is_delete_delayed:
        delete_object(cluster, blob_key)
    wait_until(lambda: run_backup(cluster, check=False).returncode == 0, "the copy is updated")
    if pending_deletes and is_delete_delayed:
        delete_object(cluster, blob_key)

    result = cluster.run_cli(
        "fsck", "--pool", COPY_URL, "--endpoint", cluster.store.url, check=False
    )
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("change", ["insert", "erasure"])
def test_changed_backup_frees_blobs_and_refuses_an_update(cluster, member, change):
    blob_key = back_up_with_lagging_reader(cluster, member)
    reader = start_member_on_copy(cluster, "reader", cluster.store.url, follow=["writer"])
    wait_for_parts(reader, {("own", "p")})
    run_collector_rounds(reader)
    if change == "insert":
        reader.client.insert_part("own", "second", {"data": b"2"})
    else:
        reader.client.collect_garbage(erase=True)

    wait_until(lambda: not cluster.store.list_objects(blob_key), "the blob is deleted", timeout=300)
    reader.terminate()
    assert "use another prefix" in run_backup(cluster, check=False).stderr


@pytest.mark.parametrize("is_follower", [False, True])
@pytest.mark.parametrize("is_write_copied", [False, True])
def test_read_on_a_backup_reflects_its_min_position_or_fails(
    cluster, member, is_write_copied, is_follower
):
    member.client.insert_part("t", "first", {"data": b"1"})
    run_backup(cluster)
    position = member.client.insert_part("t", "second", {"data": b"2"}).position
    if is_write_copied:
        run_backup(cluster)
    member.kill()
    client = start_member_on_copy(cluster, "writer", cluster.store.url).client
    for index in range(10):
        new_position = client.insert_part("other", str(index), {"data": b"3"}).position
    if is_follower:
        client = start_member_on_copy(cluster, "reader", cluster.store.url, ["writer"]).client

    allowed_errors = () if is_write_copied else (BlobpoolError,)
    with suppress(*allowed_errors):
        assert "second" in [part.name for part in client.list_parts("t", min_position=position)]
    assert len(client.list_parts("other", min_position=new_position)) == 10


@pytest.mark.parametrize(
    ("is_key_omitted", "is_copy_read"), [(False, False), (True, False), (True, True)]
)
def test_successful_backup_has_no_unlisted_erased_blob(
    cluster, member, is_key_omitted, is_copy_read
):
    member.client.insert_part("t", "p", {"data": os.urandom(300_000)})
    run_backup(cluster)
    if is_copy_read:
        copied_writer = start_member_on_copy(cluster, "writer", cluster.store.url)
        run_collector_rounds(copied_writer)
        copied_writer.terminate()
    member.client.drop_part("t", "p")
    member.client.collect_garbage(erase=True)
    if is_key_omitted:
        cluster.emulator.add_fault("omit_list_keys", key_prefix="copy/blobs/")

    run_backup(cluster)
    cluster.emulator.clear_faults()

    assert not cluster.store.list_objects("copy/blobs/")
