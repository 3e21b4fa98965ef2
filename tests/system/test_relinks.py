"""Replication by explicit relink and by --follow."""

import pytest

from blobpool import ConflictError, Drop, NotFoundError, Relink
from harness import make_part_files
from pool_checks import (
    assert_all_blobs_are_collected,
    assert_members_hold,
    collect_dead_blobs,
    get_blob_bytes,
    list_all_parts,
    wait_for_parts,
)


def test_relinked_part_copies_no_bytes_and_outlives_the_source_ref(any_store_cluster):
    cluster = any_store_cluster
    writer, replica = cluster.start_member("writer"), cluster.start_member("replica")
    files = make_part_files("p", size=3_000_000)
    writer.client.insert_part("events", "p", files)
    blob_bytes = get_blob_bytes(cluster)

    replica.client.commit_transaction([Relink("writer", "events", "p")])

    assert get_blob_bytes(cluster) == blob_bytes
    writer.client.drop_part("events", "p")
    collect_dead_blobs(writer)
    assert_members_hold([replica], {("events", "p"): files})
    replica.client.drop_part("events", "p")
    assert_all_blobs_are_collected(cluster, writer)


def test_relink_of_an_absent_part_fails_the_whole_transaction(any_store_cluster):
    writer = any_store_cluster.start_member("writer")
    replica = any_store_cluster.start_member("replica")
    writer.client.insert_part("events", "present", make_part_files("p"))

    with pytest.raises(NotFoundError, match="absent"):
        replica.client.commit_transaction(
            [Relink("writer", "events", "present"), Relink("writer", "events", "absent")]
        )

    assert list_all_parts(replica) == set()


def test_follower_replicates_inserts_merges_and_drops_of_matching_tables(any_store_cluster):
    follower = any_store_cluster.start_member("follower", follow=["writer:events_*"])
    client = any_store_cluster.start_member("writer").client
    files = {name: make_part_files(name) for name in ("a", "b", "c", "merged")}

    client.insert_part("other", "a", files["a"])
    for name in ("a", "b", "c"):
        client.insert_part("events_1", name, files[name])
    client.insert_part("events_1", "merged", files["merged"], replace=["a", "b"])
    position = client.drop_part("events_1", "c")

    follower.client.list_tables(min_position=position)
    assert_members_hold([follower], {("events_1", "merged"): files["merged"]})


def test_follower_catches_up_from_the_bucket_while_its_source_is_down(any_store_cluster):
    writer = any_store_cluster.start_member("writer")
    files_by_part = {("events", f"p{index}"): make_part_files(str(index)) for index in range(5)}
    for part, files in files_by_part.items():
        writer.client.insert_part(*part, files)
    writer.kill()

    follower = any_store_cluster.start_member("follower", follow=["writer"])

    assert_members_hold([follower], files_by_part)


def test_follower_that_missed_collected_history_converges(any_store_cluster):
    writer = any_store_cluster.start_member("writer")
    follower = any_store_cluster.start_member("follower", follow=["writer"])
    writer.client.insert_part("events", "old", make_part_files("old"))
    wait_for_parts(follower, [("events", "old")])
    assert follower.terminate() == 0

    writer.client.insert_part("events", "interim", make_part_files("interim"), replace=["old"])
    writer.client.insert_part("events", "new", make_part_files("new"), replace=["interim"])
    collect_dead_blobs(writer)
    follower.restart()

    assert_members_hold([follower], {("events", "new"): make_part_files("new")})


def test_mutual_followers_do_not_resurrect_dropped_parts(any_store_cluster):
    left = any_store_cluster.start_member("left", follow=["right"])
    right = any_store_cluster.start_member("right", follow=["left"])
    parts = [("events", "left"), ("events", "right")]
    for member in (left, right):
        member.client.insert_part("events", member.name, make_part_files(member.name))
    for member in (left, right):
        wait_for_parts(member, parts)

    with pytest.raises(ConflictError, match="member=left"):
        right.client.commit_transaction(Drop(*part) for part in parts)
    for member in (left, right):
        member.client.drop_part("events", member.name)

    assert_all_blobs_are_collected(any_store_cluster, left)
    left.restart()
    assert list_all_parts(left) == list_all_parts(right) == set()
