"""Repairs of a source or its follower, before and after the drop of that source."""

import json
import os
from contextlib import suppress

import pytest

from blobpool import BlobpoolError
from harness import BUCKET, POOL_PREFIX, wait_until
from pool_checks import wait_for_parts
from pool_objects import (
    delete_object,
    flip_bit,
    get_head_key,
    get_member_info,
    read_object,
    write_object,
)
from raw_api import send_request
from replication_support import FILES, drop_member, insert_durable_replica, list_part_names

# After this many rounds, the collector has removed a dropped member that no follower needs.
ROUND_COUNT = 7
# The transactions of this many inserts exceed the capacity of a head.
PART_COUNT = 600
# A head cannot carry the blob of this part.
LARGE_FILES = {"data": os.urandom(400_000)}


def create_stopped_follower(cluster, writer):
    follower = cluster.start_member("follower", follow=[writer.name])
    insert_durable_replica(writer, follower, "first")
    follower.terminate()
    return follower


def run_rounds(cluster):
    for _ in range(ROUND_COUNT):
        # A completed round reports any damage.
        cluster.run_cli("gc", *cluster.pool_arguments, check=False)


def list_member_names(cluster):
    result = cluster.run_cli("member", "ls", "--json", *cluster.pool_arguments)
    return [member["name"] for member in json.loads(result.stdout)["members"]]


def damage_and_repair_head(cluster, member):
    flip_bit(cluster, get_head_key(cluster, member.name))
    return cluster.run_cli("repair", *cluster.pool_arguments).stdout


def insert_small_parts(member):
    for _ in range(PART_COUNT):
        position = member.client.insert_part("events", os.urandom(60).hex(), FILES).position
    return position


def delete_log_objects(cluster, member):
    namespace_id = get_member_info(cluster, member.name)["namespace_id"]
    log_keys = cluster.store.list_objects(f"{POOL_PREFIX}/logs/{namespace_id}/")
    assert log_keys
    for key in log_keys:
        delete_object(cluster, key)


@pytest.mark.parametrize("is_writer_dropped", [False, True])
def test_repaired_follower_regains_the_parts_of_its_source(start_cluster, is_writer_dropped):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer")
    follower = create_stopped_follower(cluster, writer)
    writer.client.insert_part("events", "second", LARGE_FILES)
    writer.terminate()
    damage_and_repair_head(cluster, follower)
    # The repair has lost the follow rule, so the follower does not prevent the drop.
    if is_writer_dropped:
        drop_member(cluster, writer, "--to", cluster.start_member("spare").name)
    run_rounds(cluster)
    follower.restart(empty_disk=True)

    assert list_part_names(follower) == ["first", "second"]
    assert follower.client.read_part("events", "second") == LARGE_FILES


def test_repaired_member_releases_a_dropped_member_that_it_does_not_follow(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    writer, other = cluster.start_member("writer"), cluster.start_member("other")
    writer.client.insert_part("events", "first", FILES)
    other.terminate()
    drop_member(cluster, writer, "--discard-tables")
    damage_and_repair_head(cluster, other)
    other.restart()

    def collect_and_list_members():
        other.client.collect_garbage()
        return list_member_names(cluster)

    wait_until(lambda: collect_and_list_members() == ["other"], "writer is removed", timeout=180)
    assert other.client.list_tables() == []


def restore_earlier_head(cluster, writer, followers):
    """Stops `followers`, which have the part "second" that the restored head of `writer` lacks."""
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    writer.client.insert_part("events", "first", FILES)
    writer.terminate()
    head_key = get_head_key(cluster, writer.name)
    saved_head = read_object(cluster, head_key)
    writer.restart()
    writer.client.insert_part("events", "second", FILES)
    for follower in followers:
        wait_for_parts(follower, {("events", "first"), ("events", "second")})
        follower.terminate()
    writer.terminate()
    write_object(cluster, head_key, saved_head)
    writer.restart()
    writer.client.insert_part("events", "after_restore", FILES)


def test_repaired_follower_ignores_a_discarded_history(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    successor = cluster.start_member("successor", follow=["writer"])
    restore_earlier_head(cluster, writer, [successor, follower])
    successor.restart()
    wait_until(
        lambda: cluster.run_cli("fsck", *cluster.pool_arguments, check=False).returncode == 1,
        "fsck reports the divergence",
    )
    drop_member(cluster, writer, "--to", "successor")
    damage_and_repair_head(cluster, follower)
    follower.restart()

    wait_for_parts(follower, {("events", "first"), ("events", "second")})


@pytest.mark.parametrize("is_writer_dropped", [False, True])
def test_backup_succeeds_after_the_repair_of_a_sources_log(cluster, member, is_writer_dropped):
    follower = create_stopped_follower(cluster, member)
    insert_small_parts(member)
    member.terminate()
    delete_log_objects(cluster, member)
    follower.restart()
    assert cluster.run_cli("fsck", *cluster.pool_arguments, check=False).returncode != 0
    if is_writer_dropped:
        drop_member(cluster, member, "--to", follower.name)
    cluster.run_cli("repair", *cluster.pool_arguments)
    for _ in range(ROUND_COUNT):
        with suppress(BlobpoolError):  # A completed round reports the damage.
            follower.client.collect_garbage()

    cluster.run_cli("backup", *cluster.pool_arguments, "--to", f"s3://{BUCKET}/copy")
    follower.client.collect_garbage()
    assert follower.client.read_part("events", "first") == FILES


def test_lagging_follower_gets_a_damaged_members_parts_from_the_new_writer(cluster, member):
    lagging = create_stopped_follower(cluster, member)
    current = cluster.start_member("current", follow=[member.name])
    member.client.insert_part("events", "second", LARGE_FILES)
    expected_names = list_part_names(current, min_position=insert_small_parts(member))
    member.terminate()
    delete_log_objects(cluster, member)
    drop_member(cluster, member, "--to", current.name)
    run_rounds(cluster)
    lagging.restart()

    assert list_part_names(lagging) == expected_names
    assert lagging.client.read_part("events", "second") == LARGE_FILES
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)


def test_follower_refuses_a_position_that_a_repaired_log_has_lost(cluster, member):
    follower = create_stopped_follower(cluster, member)
    position = member.client.insert_part("events", "second", FILES).position
    last_position = insert_small_parts(member)
    member.terminate()
    delete_log_objects(cluster, member)
    cluster.run_cli("repair", *cluster.pool_arguments)
    follower.restart()
    assert "second" not in list_part_names(follower, min_position=last_position)

    member.restart()
    for reader in (follower, member):
        reply = send_request(reader, "GET", f"/v1/tables/events/parts?min_position={position}")
        assert b"not in its member's history" in reply.body


def test_follower_of_another_table_refuses_a_position_that_a_repaired_log_has_lost(cluster, member):
    follower = cluster.start_member("follower", follow=[f"{member.name}:other"])
    position = member.client.insert_part("events", "lost", FILES).position
    insert_small_parts(member)
    last_position = member.client.insert_part("other", "p1", FILES).position
    assert list_part_names(follower, "other", min_position=last_position) == ["p1"]
    follower.terminate()
    member.terminate()
    delete_log_objects(cluster, member)
    cluster.run_cli("repair", *cluster.pool_arguments)
    member.restart()
    assert "lost" not in list_part_names(member)

    reply = send_request(member, "GET", f"/v1/tables/events/parts?min_position={position}")
    assert b"not in its member's history" in reply.body

    follower.restart()
    position = member.client.insert_part("other", "p2", FILES).position
    assert list_part_names(follower, "other", min_position=position) == ["p1", "p2"]


def test_restored_new_writer_regains_the_parts_that_it_has_taken_over(cluster, member):
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    spare = cluster.start_member("spare")
    spare.terminate()
    head_key = get_head_key(cluster, spare.name)
    saved_head = read_object(cluster, head_key)
    spare.restart()
    member.client.insert_part("events", "first", FILES)
    spare.client.promote(member.name)
    spare.client.insert_part("events", "second", FILES)
    wait_for_parts(member, {("events", "first"), ("events", "second")})
    member.terminate()
    spare.terminate()
    write_object(cluster, head_key, saved_head)
    spare.restart()

    result = cluster.run_cli("repair", *cluster.pool_arguments, check=False)
    assert "table=events that it has taken over from member=writer" in result.stderr

    cluster.run_cli("follow", "add", "writer:events", "--server", spare.url)
    wait_until(
        lambda: cluster.run_cli("repair", *cluster.pool_arguments, check=False).returncode == 0,
        "the repair succeeds",
    )
    member.restart()
    spare.client.insert_part("events", "third", FILES)
    for holder in (spare, member):
        wait_for_parts(holder, {("events", part) for part in ("first", "second", "third")})
