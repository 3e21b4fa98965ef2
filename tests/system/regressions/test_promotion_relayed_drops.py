"""A promotion replays no earlier drop of a replica on an indirect or lagging follower."""

from contextlib import suppress

import pytest

from blobpool import ConflictError
from replication_support import FILES, commit_operations, drop_member, list_part_names


@pytest.fixture
def spare(cluster):
    return cluster.start_member("spare", follow=["writer"])


def insert_replicated_part(writer, part, followers):
    position = writer.client.insert_part("events", part, FILES).position
    for follower in followers:
        assert part in list_part_names(follower, min_position=position)


def try_promotion(new_writer, old_writer):
    """Returns False if the promotion is refused."""
    with suppress(ConflictError):
        new_writer.client.promote(old_writer.name)
        return True
    return False


@pytest.mark.parametrize("relay_role", ["new_writer", "follower_of_old_writer"])
def test_third_writer_keeps_own_part_whose_replica_the_spare_has_dropped(
    cluster, spare, relay_role
):
    second_writer = cluster.start_member("second")
    relay = cluster.start_member("relay", follow=["second"])
    writer = cluster.start_member("writer", follow=["relay"])
    insert_replicated_part(writer, "p1", [spare])
    spare.client.drop_part("events", "p1")
    new_writer, old_writer = (
        (relay, spare) if relay_role == "new_writer" else (spare, second_writer)
    )
    old_writer.client.insert_part("events", "p2", FILES)
    if try_promotion(new_writer, old_writer):
        insert_replicated_part(new_writer, "last", [relay, writer])
    part_names = list_part_names(writer)
    assert "p1" in part_names


def test_lagging_reader_keeps_part_of_recreated_writer(cluster, member, spare):
    reader = cluster.start_member("reader", follow=["writer"])
    insert_replicated_part(member, "p1", [spare, reader])
    reader.terminate()
    insert_replicated_part(member, "p2", [spare])
    spare.client.drop_part("events", "p1")
    drop_member(cluster, member)
    member.restart(empty_disk=True)
    is_promoted = try_promotion(spare, member)
    reader.restart()
    if is_promoted:
        insert_replicated_part(spare, "last", [reader])
    part_names = list_part_names(reader)
    assert "p1" in part_names


@pytest.mark.parametrize("relay_role", ["new_writer", "follower_of_old_writer"])
def test_indirect_follower_keeps_the_last_ref_of_a_dropped_writers_part(
    cluster, member, spare, relay_role
):
    second_writer = cluster.start_member("second")
    relay = cluster.start_member("relay", follow=["second"])
    reader = cluster.start_member("reader", follow=["writer", "relay"])
    insert_replicated_part(member, "p1", [spare, reader])
    spare.client.drop_part("events", "p1")
    drop_member(cluster, member)
    new_writer, old_writer = (
        (relay, spare) if relay_role == "new_writer" else (spare, second_writer)
    )
    old_writer.client.insert_part("events", "p2", FILES)
    assert not try_promotion(new_writer, old_writer)
    relink = {"op": "relink", "source": "reader", "table": "events", "part": "p1"}
    assert commit_operations(new_writer, [relink]).status == 200
    assert try_promotion(new_writer, old_writer)
    insert_replicated_part(new_writer, "last", [relay, reader])
    assert "p1" in list_part_names(reader)


def test_promotion_is_accepted_if_a_relay_already_passes_the_drop_on(cluster, spare):
    relay = cluster.start_member("relay", follow=["spare"])
    writer = cluster.start_member("writer", follow=["relay"])
    insert_replicated_part(writer, "p1", [spare])
    insert_replicated_part(spare, "p2", [relay, writer])
    relay.terminate()
    writer.terminate()
    spare.client.drop_part("events", "p2")
    assert try_promotion(spare, writer)
    assert list_part_names(spare) == ["p1"]
