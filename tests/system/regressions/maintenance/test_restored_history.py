"""Members mount and answer correctly after an earlier head or a backup has been restored."""

import json
from contextlib import suppress

import pytest

from blobpool import TransientError
from harness import BUCKET, POOL_PREFIX, wait_until
from pool_objects import flip_bit, get_head_key, inspect_object, read_object, write_object
from replication_support import drop_member, list_part_names

FILES = {"data": b"content"}


def test_member_remounts_a_restored_head_with_an_earlier_checkpoint(cluster):
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")
    s3_client = cluster.store.make_s3_client()

    def get_checkpoint():
        return json.loads(inspect_object(cluster, head_key))["content"].get("checkpoint")

    def collect_and_get_checkpoint():
        cluster.run_cli("gc", *cluster.pool_arguments)
        return get_checkpoint()

    initial_checkpoint = get_checkpoint()
    writer.client.insert_part("events", "first", FILES)
    saved_head = s3_client.get_object(Bucket=BUCKET, Key=head_key)["Body"].read()
    wait_until(
        lambda: collect_and_get_checkpoint() != initial_checkpoint, "a checkpoint", timeout=180
    )
    # A round waits for a head write, which leaves the member time to adopt the checkpoint.
    collect_and_get_checkpoint()
    epoch = writer.wait_until_live().epoch
    s3_client.put_object(Bucket=BUCKET, Key=head_key, Body=saved_head)

    def has_remounted():
        status = writer.client.get_status()
        return status.state == "live" and status.epoch > epoch

    with suppress(TimeoutError):
        wait_until(has_remounted, "the member mounts the restored head", timeout=30)
    assert has_remounted()


@pytest.mark.parametrize("is_dropped", [False, True])
def test_follower_refuses_a_position_that_an_earlier_restore_has_lost(cluster, is_dropped):
    def start_members():
        return cluster.start_member("writer"), cluster.start_member("follower", follow=["writer"])

    writer, follower = start_members()
    writer.client.insert_part("events", "first", FILES)
    lost_positions = []
    for index in range(2):
        backup_url = f"s3://{BUCKET}/backup_{index}"
        cluster.run_cli("backup", *cluster.pool_arguments, "--to", backup_url)
        lost_positions.append(writer.client.insert_part("events", f"lost_{index}", FILES).position)
        writer.kill()
        follower.kill()
        cluster.pool_arguments = ["--pool", backup_url, "--endpoint", cluster.store.url]
        writer, follower = start_members()
        position = writer.client.insert_part("events", f"new_{index}", FILES).position
        follower.client.list_parts("events", min_position=position)
    if is_dropped:
        writer.terminate()
        drop_member(cluster, writer, "--to", "follower")
        follower.terminate()
        follower.restart()

    client = follower.make_client(retry_timeout=0)
    parts = None
    with suppress(TransientError):
        parts = client.list_parts("events", min_position=lost_positions[0])
    assert parts is None


def test_follower_refuses_a_position_that_a_repaired_head_has_lost(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    head_key = get_head_key(cluster, "writer")
    kept_position = member.client.insert_part("events", "first", FILES).position
    member.terminate()
    saved_head = read_object(cluster, head_key)
    member.restart()
    lost_position = member.client.insert_part("events", "lost", FILES).position
    assert list_part_names(follower, min_position=lost_position) == ["first", "lost"]
    member.terminate()
    write_object(cluster, head_key, saved_head)
    member.restart()
    wait_until(lambda: "history_diverged" in follower.read_log(), "the divergence is detected")
    cluster.run_cli("repair", *cluster.pool_arguments)
    position = member.client.insert_part("events", "new", FILES).position
    for valid_position in (position, kept_position):
        assert list_part_names(follower, min_position=valid_position) == ["first", "new"]
    with pytest.raises(TransientError):
        follower.make_client(retry_timeout=0).list_parts("events", min_position=lost_position)


def list_parts_at_position(member, position):
    """Returns None if `member` refuses `position`."""
    with suppress(TransientError):
        return member.make_client(retry_timeout=0).list_parts("events", min_position=position)
    return None


@pytest.mark.parametrize("source", ["writer", "relay"])
def test_follower_refuses_a_lost_position_that_no_follower_had_applied(cluster, member, source):
    head_key = get_head_key(cluster, "writer")
    kept_position = member.client.insert_part("events", "first", FILES).position
    member.terminate()
    saved_head = read_object(cluster, head_key)
    member.restart()
    lost_position = member.client.insert_part("events", "lost", FILES).position
    member.terminate()
    write_object(cluster, head_key, saved_head)
    member.restart()
    if source == "relay":
        cluster.start_member("relay", follow=["writer"])
    follower = cluster.start_member("follower", follow=[source])
    position = member.client.insert_part("events", "new", FILES).position
    for valid_position in (position, kept_position):
        assert list_part_names(follower, min_position=valid_position) == ["first", "new"]
    assert list_parts_at_position(follower, lost_position) is None


def test_follower_refuses_a_lost_position_in_a_backup_after_the_origins_drop(cluster, member):
    def create_backup(name):
        backup_url = f"s3://{BUCKET}/{name}"
        cluster.run_cli("backup", *cluster.pool_arguments, "--to", backup_url)
        return ["--pool", backup_url, "--endpoint", cluster.store.url]

    member.client.insert_part("events", "first", FILES)
    backup_arguments = create_backup("first")
    lost_position = member.client.insert_part("events", "lost", FILES).position
    member.terminate()
    cluster.pool_arguments = backup_arguments
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    position = writer.client.insert_part("events", "new", FILES).position
    assert list_part_names(follower, min_position=position) == ["first", "new"]
    drop_member(cluster, writer, "--to", "follower")
    follower.terminate()
    cluster.pool_arguments = create_backup("second")
    follower = cluster.start_member("follower", follow=["writer"])
    assert list_parts_at_position(follower, lost_position) is None


def drop_member_without_gaps(cluster, member):
    """Removes the object that `member drop` of an earlier release does not write."""
    namespace_id = get_head_key(cluster, member.name).rpartition("/")[2]
    drop_member(cluster, member, "--to", "follower")
    saved_key = f"{POOL_PREFIX}/pool/keys/{namespace_id}"
    assert read_object(cluster, saved_key)
    cluster.store.make_s3_client().delete_object(Bucket=BUCKET, Key=saved_key)


def test_follower_refuses_a_lost_position_of_a_member_dropped_without_its_gaps(cluster, member):
    head_key = get_head_key(cluster, "writer")
    member.terminate()
    saved_head = read_object(cluster, head_key)
    member.restart()
    lost_position = member.client.insert_part("events", "lost", FILES).position
    member.terminate()
    write_object(cluster, head_key, saved_head)
    member.restart()
    follower = cluster.start_member("follower", follow=["writer"])
    position = member.client.insert_part("events", "new", FILES).position
    assert list_part_names(follower, min_position=position) == ["new"]
    drop_member_without_gaps(cluster, member)
    assert list_parts_at_position(follower, lost_position) is None


@pytest.mark.parametrize("origin_state", ["dropped", "damaged"])
def test_follower_accepts_only_recent_positions_without_the_origins_gaps(
    start_cluster, origin_state
):
    # After a lapse, the follower would refuse the table of a damaged source.
    cluster = start_cluster(lease_ttl="60s")
    member = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    first_position = member.client.insert_part("events", "first", FILES).position
    member.terminate()
    member.restart()
    position = member.client.insert_part("events", "new", FILES).position
    assert list_part_names(follower, min_position=position) == ["first", "new"]
    follower.client.promote("writer")
    if origin_state == "dropped":
        drop_member_without_gaps(cluster, member)
    else:
        member.terminate()
        flip_bit(cluster, get_head_key(cluster, "writer"))
    with pytest.raises(TransientError, match=r"^unproven: .* cannot be checked"):
        follower.make_client(retry_timeout=0).list_parts("events", min_position=first_position)
    assert list_part_names(follower, min_position=position) == ["first", "new"]
