"""A repair covers the dropped members whose refs the collector retains for a follower."""

import os
from contextlib import nullcontext, suppress

import pytest

from blobpool import BlobpoolError
from harness import BUCKET, POOL_PREFIX
from known_bugs import xfail_known_bug
from pool_objects import delete_object, flip_bit, get_head_key, get_member_info
from replication_support import FILES, drop_member, insert_durable_replica, list_part_names

# After this many rounds, the collector has removed a dropped member that no follower needs.
ROUND_COUNT = 7
# The transactions of this many inserts exceed the capacity of a head.
PART_COUNT = 600


def create_stopped_follower(cluster, writer):
    follower = cluster.start_member("follower", follow=[writer.name])
    insert_durable_replica(writer, follower, "first")
    follower.terminate()
    return follower


@pytest.mark.parametrize("is_writer_dropped", [False, True])
def test_repaired_follower_regains_the_parts_of_its_source(start_cluster, is_writer_dropped):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer")
    follower = create_stopped_follower(cluster, writer)
    writer.client.insert_part("events", "second", FILES)
    if is_writer_dropped:
        drop_member(cluster, writer)
    else:
        writer.terminate()
    flip_bit(cluster, get_head_key(cluster, follower.name))
    cluster.run_cli("repair", *cluster.pool_arguments)
    follower.restart()

    part_names = list_part_names(follower)
    with xfail_known_bug("repair_skips_dropped_origin") if is_writer_dropped else nullcontext():
        assert part_names == ["first", "second"]


@pytest.mark.parametrize("is_writer_dropped", [False, True])
def test_backup_succeeds_after_the_repair_of_a_sources_log(cluster, member, is_writer_dropped):
    follower = create_stopped_follower(cluster, member)
    for _ in range(PART_COUNT):
        member.client.insert_part("events", os.urandom(60).hex(), FILES)
    namespace_id = get_member_info(cluster, member.name)["namespace_id"]
    member.terminate()
    log_keys = cluster.store.list_objects(f"{POOL_PREFIX}/logs/{namespace_id}/")
    assert log_keys
    for key in log_keys:
        delete_object(cluster, key)
    if is_writer_dropped:
        drop_member(cluster, member)
    follower.restart()
    cluster.run_cli("repair", *cluster.pool_arguments)
    for _ in range(ROUND_COUNT):
        with suppress(BlobpoolError):  # A completed round reports the damage.
            follower.client.collect_garbage()

    arguments = ["backup", *cluster.pool_arguments, "--to", f"s3://{BUCKET}/copy"]
    result = cluster.run_cli(*arguments, check=False)
    with xfail_known_bug("retired_log_is_not_repaired") if is_writer_dropped else nullcontext():
        assert result.returncode == 0, result.stderr
