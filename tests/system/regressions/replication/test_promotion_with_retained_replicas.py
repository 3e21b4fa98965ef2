"""What a promotion does to the replicas that a member has kept after removing its follow rule."""

import pytest

from blobpool import ConflictError, Relink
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


def test_old_writer_keeps_a_part_that_it_has_relinked(cluster, spare):
    writer = cluster.start_member("writer", follow=["spare"])
    move_part(spare, writer, "events", is_relinked=True)
    promote_spare(spare, writer, writer)
    for member in (writer, spare):
        assert "p1" in list_part_names(member)


@pytest.mark.parametrize("is_kept", [False, True])
def test_promotion_is_refused_if_the_old_writer_has_retained_a_part(cluster, spare, is_kept):
    writer = cluster.start_member("writer", follow=["spare"])
    move_part(spare, writer, "events")
    writer.client.insert_part("events", "p0", FILES)
    for is_dry_run in (True, False):
        with pytest.raises(ConflictError, match="part=p1, which member=writer has retained"):
            spare.client.promote(writer.name, dry_run=is_dry_run)
    assert list_part_names(writer) == ["p0", "p1"]

    if is_kept:
        spare.client.commit_transaction([Relink(writer.name, "events", "p1")])
    else:
        cluster.run_cli("follow", "add", "spare", "--server", writer.url)
    promote_spare(spare, writer, writer)
    assert ("p1" in list_part_names(writer)) == is_kept


def test_member_drop_keeps_a_part_that_the_new_writer_has_retained(cluster, member):
    archive = cluster.start_member("archive", follow=[member.name])
    move_part(member, archive, "events")
    member.terminate()
    command = ["member", "drop", member.name, "--to", archive.name, "--server", archive.url]
    result = cluster.run_cli(*command, check=False)
    assert "part=p1, which member=archive has retained" in result.stderr
    assert list_part_names(archive) == ["p1"]

    archive.client.commit_transaction([Relink(archive.name, "events", "p1")])
    cluster.run_cli(*command)
    assert archive.client.read_part("events", "p1") == FILES


def test_failover_leaves_out_a_table_with_a_retained_part(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer", follow=["spare"])
    spare = cluster.start_member("spare")
    move_part(spare, writer, "events")
    for table in ("events", "other"):
        writer.client.insert_part(table, "p2", FILES)
    spare.command += ["--failover-for", writer.name]
    spare.terminate()
    spare.restart()
    writer.wait_for_successor()
    writer.kill()

    wait_until(lambda: spare.client.get_table_access("other").is_writable, "the failover ends")
    writers = {entry.name: entry.writers for entry in spare.client.list_catalog()}
    assert writers["other"] == ["spare"]
    assert "writer" in writers["events"]
    writer.restart()
    assert list_part_names(writer) == ["p1", "p2"]


def test_reader_keeps_a_retained_part_of_a_promoted_table(cluster, member, spare):
    reader = cluster.start_member("reader", follow=["spare", "writer"])
    move_part(spare, reader, "events", remaining_rules=["writer"])
    member.client.insert_part("events", "p2", FILES)
    with pytest.raises(ConflictError, match="part=p1, which member=reader has retained"):
        spare.client.promote(member.name)
    spare.client.commit_transaction([Relink(reader.name, "events", "p1")])
    promote_spare(spare, member, reader)
    assert "p1" in list_part_names(reader)
