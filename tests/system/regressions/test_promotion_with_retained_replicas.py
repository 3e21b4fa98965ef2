"""What a promotion does to the replicas that a member has kept after removing its follow rule."""

import pytest

from blobpool import Relink
from harness import wait_until
from raw_api import send_request
from replication_support import FILES, list_part_names


def move_part(source, follower, table, remaining_rules=(), is_relinked=False):
    """Leaves `follower` with the only ref of part "p1", which `source` inserts into `table`."""
    position = source.client.insert_part(table, "p1", FILES).position
    assert list_part_names(follower, table, min_position=position) == ["p1"]
    document = {"follows": list(remaining_rules)}
    wait_until(
        lambda: send_request(follower, "PUT", "/v1/follows", document).status == 200,
        f"member={follower.name} has stored its follow rules",
    )
    if is_relinked:
        follower.client.commit_transaction([Relink(source.name, table, "p1")])
    source.client.drop_part(table, "p1")


def promote_spare(spare, writer, follower):
    """Waits until `follower` has applied the log of `spare`."""
    writer.client.insert_part("events", "p2", FILES)
    spare.client.promote(writer.name)
    position = spare.client.insert_part("events", "p3", FILES).position
    assert "p3" in list_part_names(follower, min_position=position)


@pytest.fixture
def spare(cluster):
    return cluster.start_member("spare")


def test_old_writer_keeps_part_of_table_that_the_new_writer_still_has(cluster, spare):
    writer = cluster.start_member("writer", follow=["spare"])
    move_part(spare, writer, "archive")
    spare.client.insert_part("archive", "p0", FILES)
    promote_spare(spare, writer, writer)
    assert "p1" in list_part_names(writer, "archive")


def test_old_writer_keeps_table_that_the_new_writer_has_dropped(cluster, spare):
    writer = cluster.start_member("writer", follow=["spare"])
    move_part(spare, writer, "archive")
    promote_spare(spare, writer, writer)
    part_names = list_part_names(writer, "archive")
    assert "p1" in part_names


def test_reader_keeps_table_that_the_new_writer_has_dropped(cluster, member, spare):
    reader = cluster.start_member("reader", follow=["spare", "writer"])
    move_part(spare, reader, "archive", remaining_rules=["writer"])
    promote_spare(spare, member, reader)
    part_names = list_part_names(reader, "archive")
    assert "p1" in part_names


@pytest.mark.parametrize("is_relinked", [False, True])
def test_old_writer_keeps_a_part_of_a_promoted_table_only_if_it_has_relinked_it(
    cluster, spare, is_relinked
):
    writer = cluster.start_member("writer", follow=["spare"])
    move_part(spare, writer, "events", is_relinked=is_relinked)
    promote_spare(spare, writer, writer)
    for member in (writer, spare):
        assert ("p1" in list_part_names(member)) == is_relinked
