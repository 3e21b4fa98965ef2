"""Damaged, missing and restored objects affect only what depends on them."""

import pytest

from blobpool import CorruptError
from harness import BLOB_PREFIX, POOL_PREFIX, make_part_files
from pool_checks import assert_members_hold, collect_dead_blobs
from pool_objects import (
    delete_object,
    flip_bit,
    get_head_key,
    insert_and_list_blobs,
    read_object,
    write_object,
)


def make_files(seed):
    return make_part_files(str(seed), size=400_000)


@pytest.fixture
def writer(cluster):
    return cluster.start_member("writer", arguments=["--no-gc"])


def test_inserts_after_the_restore_of_an_earlier_head_survive_collection(cluster, writer):
    writer.client.insert_part("t", "0", make_files(0))
    assert writer.terminate() == 0
    key = get_head_key(cluster, "writer")
    earlier_head = read_object(cluster, key)
    writer.restart()
    for seed in range(100, 105):
        writer.client.insert_part("t", str(seed), make_files(seed))
    writer.client.collect_garbage()
    assert writer.terminate() == 0

    write_object(cluster, key, earlier_head)
    writer.restart()
    for seed in range(1, 7):
        writer.client.insert_part("t", str(seed), make_files(seed))
    collect_dead_blobs(writer)

    writer.restart()
    assert_members_hold([writer], {("t", str(seed)): make_files(seed) for seed in range(7)})
    assert len(cluster.store.list_objects(BLOB_PREFIX)) == 7


def test_garbage_is_freed_beside_a_missing_manifest_of_a_stopped_member(cluster, writer):
    stopped = cluster.start_member("stopped", arguments=["--no-gc"])
    (key,) = insert_and_list_blobs(cluster, stopped, "damaged", make_files(1))
    assert stopped.terminate() == 0
    delete_object(cluster, key)
    writer.client.insert_part("t", "dropped", make_files(2))
    writer.client.drop_part("t", "dropped")
    for _ in range(3):
        with pytest.raises(CorruptError, match="stopped:t/damaged"):
            writer.client.collect_garbage()
    assert not cluster.store.list_objects(BLOB_PREFIX)


def test_damaged_index_is_rebuilt_within_the_round(cluster, writer):
    kept_blobs = insert_and_list_blobs(cluster, writer, "kept", make_files(1))
    writer.client.insert_part("t", "dropped", make_files(2))
    writer.client.drop_part("t", "dropped")
    assert sum(writer.client.collect_garbage().deleted_blob_count for _ in range(2)) == 0
    for key in cluster.store.list_objects(f"{POOL_PREFIX}/index/"):
        write_object(cluster, key, b"damage")

    assert writer.client.request_json("POST", "/v1/gc")["is_full"]
    assert set(cluster.store.list_objects(BLOB_PREFIX)) == kept_blobs
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)


@pytest.mark.parametrize("damage_object", [delete_object, flip_bit])
def test_insert_after_fsck_does_not_reuse_the_damaged_blob(cluster, writer, damage_object):
    (key,) = insert_and_list_blobs(cluster, writer, "p", make_files(1))
    writer.client.collect_garbage()
    damage_object(cluster, key)
    assert cluster.run_cli("fsck", "--deep", *cluster.pool_arguments, check=False).returncode == 1

    writer.client.drop_part("t", "p")
    writer.client.insert_part("t", "p", make_files(1))

    assert_members_hold([writer], {("t", "p"): make_files(1)})
