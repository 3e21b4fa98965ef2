"""A pool that an earlier version wrote stays readable, writable and collectable."""

import json

import pytest

from format_fixture import hash_tables
from harness import BUCKET
from pool_checks import assert_members_hold, collect_dead_blobs, restore_fixture
from pool_objects import get_member_info, inspect_object


@pytest.mark.parametrize(
    "fixture_name", ["format_v1_killed", "format_v2_killed", "format_v3_killed"]
)
def test_pool_with_killed_members_and_an_unfinished_round_opens(start_cluster, fixture_name):
    cluster = start_cluster(initialize=False)
    expected = restore_fixture(cluster, fixture_name)
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    collect_dead_blobs(writer)

    for member in (writer, follower):
        assert hash_tables(member.client).items() > expected["tables"].items()
        assert member.client.read_part("last", "unconfirmed") == {"data": b"unconfirmed"}
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)


@pytest.mark.parametrize("fixture_name", ["format_v1", "format_v1_killed", "format_v2"])
def test_commands_do_not_write_a_pool_of_an_earlier_version(start_cluster, fixture_name):
    cluster = start_cluster(initialize=False)
    restore_fixture(cluster, fixture_name)
    client = cluster.store.make_s3_client()
    objects = client.list_objects_v2(Bucket=BUCKET)["Contents"]
    backup = ["backup", "--to", f"s3://{BUCKET}/copy"]
    for command in (["gc"], ["gc", "pause"], ["member", "drop", "follower"], backup):
        result = cluster.run_cli(*command, *cluster.pool_arguments, check=False)
        assert f"format_version={fixture_name.removeprefix('format_v')[0]}" in result.stderr

    assert client.list_objects_v2(Bucket=BUCKET)["Contents"] == objects


@pytest.mark.parametrize("fixture_name", ["format_v1", "format_v2", "format_v3"])
def test_restored_pool_of_an_earlier_version_opens(start_cluster, fixture_name):
    cluster = start_cluster(initialize=False)
    expected = restore_fixture(cluster, fixture_name)

    # Without --follow, the follower can show only what its own namespace stores.
    follower, writer = cluster.start_member("follower"), cluster.start_member("writer")
    writer.client.insert_part("events", "retried", {"data": b"3"}, idempotency_key="fixture-key")
    collect_dead_blobs(writer)

    assert hash_tables(writer.client) == hash_tables(follower.client) == expected["tables"]
    cluster.run_cli("snapshot", "restore", "backup", "--server", writer.url)
    assert hash_tables(writer.client)["events"] == expected["events_in_snapshot"]


def test_first_member_converts_the_checkpoints_of_stopped_members(start_cluster):
    cluster = start_cluster(initialize=False)
    restore_fixture(cluster, "format_v1")
    key = f"heads/{get_member_info(cluster, 'writer')['namespace_id']}"
    assert json.loads(inspect_object(cluster, key))["content"]["checkpoint"]["shards"]

    cluster.start_member("new")

    checkpoint = json.loads(inspect_object(cluster, key))["content"]["checkpoint"]
    assert not checkpoint["shards"] and checkpoint["ref_count"] > 0


def test_heads_that_were_written_beside_their_uploads_open(start_cluster):
    """Each member was killed after a head write that lists the blob of part `large` as required.

    That write was acknowledged, or its blob is stored without a reply, or its blob is missing.
    """
    cluster = start_cluster(initialize=False)
    expected = restore_fixture(cluster, "format_v2_parallel_commit")

    for name, parts in expected["parts_by_member"].items():
        contents = {"small": name.encode(), "large": name.encode() * 100_000}
        files_by_part = {("events", part): {"data": contents[part]} for part in parts}
        assert_members_hold([cluster.start_member(name)], files_by_part)
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)
