"""A promotion replays no earlier drop of a replica on the members that have kept the part."""

from contextlib import suppress

import pytest

from blobpool import ConflictError, Relink
from harness import wait_until
from known_bugs import xfail_known_bug
from replication_support import FILES, drop_member, insert_durable_replica, list_part_names


@pytest.fixture
def spare(cluster, member):
    return cluster.start_member("spare", follow=[member.name])


@pytest.fixture
def reader(cluster):
    return cluster.start_member("reader", follow=["writer*"])


def insert_replicated_part(writer, part, followers):
    position = writer.client.insert_part("events", part, FILES).position
    for follower in followers:
        assert part in list_part_names(follower, min_position=position)


def try_promotion(new_writer, old_writer, follower):
    """Unless the promotion is refused, waits until `follower` has applied `new_writer`'s log."""
    with suppress(ConflictError):
        new_writer.client.promote(old_writer.name)
        insert_replicated_part(new_writer, "last", [follower])


def test_new_writer_keeps_own_part_whose_replica_the_old_writer_has_dropped(member, spare):
    insert_replicated_part(member, "p1", [spare])
    spare.client.drop_part("events", "p1")
    spare.client.insert_part("events", "p2", FILES)
    try_promotion(member, spare, member)
    part_names = list_part_names(member)
    assert "p1" in part_names


def test_reader_keeps_table_of_dropped_writer_that_the_spare_has_emptied(
    cluster, member, spare, reader
):
    insert_replicated_part(member, "p1", [spare, reader])
    spare.client.drop_part("events", "p1")
    drop_member(cluster, member)
    try_promotion(spare, member, reader)
    part_names = list_part_names(reader)
    assert "p1" in part_names


def test_reader_keeps_part_of_recreated_writer(cluster, member, spare, reader):
    for part in ("p1", "p2"):
        insert_replicated_part(member, part, [spare, reader])
    spare.client.drop_part("events", "p1")
    drop_member(cluster, member)
    member.restart(empty_disk=True)
    try_promotion(spare, member, reader)
    part_names = list_part_names(reader)
    assert "p1" in part_names


def test_reader_keeps_part_of_the_tables_other_writer(cluster, member, spare, reader):
    second_writer = cluster.start_member("writer2")
    insert_durable_replica(member, reader, "p1")
    wait_until(lambda: list_part_names(spare), "the spare has p1")
    insert_replicated_part(second_writer, "p2", [reader])
    spare.client.drop_part("events", "p1")
    try_promotion(spare, second_writer, reader)
    part_names = list_part_names(reader)
    assert "p1" in part_names


def test_reader_keeps_uncommitted_part_of_the_tables_other_writer(cluster, member, spare, reader):
    second_writer = cluster.start_member("writer2")
    insert_replicated_part(second_writer, "p2", [reader])
    cluster.emulator.add_fault(
        "stall", operations=["put"], access_key=reader.access_key, delay_seconds=2
    )
    insert_replicated_part(member, "p1", [spare, reader])
    spare.client.drop_part("events", "p1")
    try_promotion(spare, second_writer, reader)
    assert list_part_names(member) == ["p1"]
    part_names = list_part_names(reader)
    with xfail_known_bug("promotion_drops_uncommitted_replica", is_race=True):
        assert "p1" in part_names


def test_promotion_succeeds_after_the_new_writer_relinks_its_own_part(member, spare):
    insert_replicated_part(member, "p1", [spare])
    spare.client.drop_part("events", "p1")
    spare.client.insert_part("events", "p2", FILES)
    with pytest.raises(ConflictError, match="part=p1, which member=writer still has"):
        member.client.promote("spare")
    member.client.commit_transaction([Relink("writer", "events", "p1")])
    member.client.promote("spare")
    assert list_part_names(member) == ["p1", "p2"]
