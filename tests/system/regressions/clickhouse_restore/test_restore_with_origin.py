"""A restore with `origin` selects that member's side of each conflict, and changes nothing else."""

from contextlib import suppress

import pytest

from blobpool import ConflictError, NotFoundError
from clickhouse_tables import MERGE_TREE, list_ids
from harness import wait_until
from pool_checks import restore_fixture
from replication_support import FILES, drop_member

SCHEDULE_ARGUMENTS = ["--snapshot-interval=2s", "--snapshot-retention=1h"]
UUID_CLAUSE = "UUID '11111111-2222-4333-8444-555555555555'"


def wait_for_writers(reader, writers):
    """Waits until the member `reader` has applied every earlier write of `writers`."""
    for writer in writers:
        position = writer.client.insert_part(f"barrier_{writer.name}", "p", FILES).position
        reader.client.list_tables(min_position=position)


def wait_for_snapshot(member):
    """Returns the name of a scheduled snapshot that has the current state of `member`."""
    client = member.client
    client.insert_part("marker", "p", FILES)

    def find_snapshot():
        names = [snapshot.name for snapshot in client.list_snapshots()]
        return next((name for name in names if client.list_parts("marker", snapshot=name)), None)

    return wait_until(find_snapshot, "a snapshot has table=marker")


def insert_replicated_part(writer, reader, table, content):
    position = writer.client.insert_part(table, "p", {"data": content}).position
    reader.client.list_parts(table, min_position=position)


def start_members(cluster):
    first, second = cluster.start_member("first"), cluster.start_member("second")
    spare = cluster.start_member("spare", follow=["first", "second"], arguments=SCHEDULE_ARGUMENTS)
    return first, second, spare


def create_promoted_conflict(writers, spare):
    """Makes `spare` the only writer of table "events", whose part "p" is conflicted."""
    for writer in writers:
        insert_replicated_part(writer, spare, "events", writer.name.encode())
    for writer in writers:
        spare.client.promote(writer.name, table="events")


def create_table_with_ids(server, ids, uuid_clause=""):
    server.run_query("CREATE DATABASE d")
    server.run_query(f"CREATE TABLE d.t {uuid_clause} {MERGE_TREE}")
    server.run_query("SYSTEM STOP MERGES d.t")
    for row_id in ids:
        server.run_query(f"INSERT INTO d.t VALUES ({row_id})")


def test_origin_resolves_a_conflict_that_is_unchanged_since_the_snapshot(cluster):
    *writers, spare = start_members(cluster)
    create_promoted_conflict(writers, spare)
    snapshot = wait_for_snapshot(spare)
    spare.client.restore_snapshot(snapshot, table="events", origin="first")

    [part] = spare.client.list_parts("events")
    assert not part.is_conflicted


def test_origin_does_not_affect_a_table_without_a_conflict(cluster):
    first, second, spare = start_members(cluster)
    insert_replicated_part(first, spare, "other", b"obsolete")
    drop_member(cluster, first, "--discard-tables")
    first.restart(empty_disk=True)
    insert_replicated_part(second, spare, "other", b"current")
    create_promoted_conflict([first, second], spare)
    client = spare.client
    client.promote("second", table="other")
    snapshot = wait_for_snapshot(spare)
    assert client.read_file("other", "p", "data", snapshot=snapshot) == b"current"
    for table in ("events", "other"):
        client.drop_part(table, "p")
    with pytest.raises(ConflictError, match="select an origin"):
        client.restore_snapshot(snapshot)
    client.restore_snapshot(snapshot, origin="first")

    content = client.read_file("other", "p", "data")
    assert content == b"current"


def test_copy_of_one_origin_has_exactly_its_rows(start_fleet):
    """Only an earlier release gives a ClickHouse name two writers."""
    fleet = start_fleet(initialize=False)
    expected = restore_fixture(fleet.cluster, "v2_two_writers")
    first, second, reader = fleet.start_servers(
        expected["follow_rules"], arguments=SCHEDULE_ARGUMENTS
    )
    tables = ("both", "same_uuid")
    for table in tables:
        # The parts with id=7 have one name and content. The name of the other one is unique.
        for writer, row_id in ((first, 7), (second, 7), (first, 100)):
            writer.run_query(f"SYSTEM STOP MERGES d.{table}")
            writer.run_query(f"INSERT INTO d.{table} VALUES ({row_id})")
    wait_for_writers(reader.member, [first.member, second.member])
    snapshot = wait_for_snapshot(reader.member)

    for table in tables:
        for origin, ids in (("a", [1, 2, 7, 100]), ("b", [2, 3, 7])):
            copy = f"{table}_{origin}"
            reader.member.client.restore_snapshot(
                snapshot, table=f"d.{table}", to_table=f"d.{copy}", origin=origin
            )
            assert list_ids(reader, copy) == ids


def test_origin_covers_the_parts_from_before_a_promotion(cluster):
    first, second, reader = start_members(cluster)
    successor = cluster.start_member("successor", follow=["second"])
    for part in ("p", "q"):
        first.client.insert_part("events", part, {"data": b"first"})
    second.client.insert_part("events", "p", FILES)
    successor.client.promote("second", table="events")
    position = successor.client.insert_part("events", "q", FILES).position
    reader.client.list_parts("events", min_position=position)
    wait_for_writers(reader, [first, second])
    snapshot = wait_for_snapshot(reader)
    for origin in ("second", "successor"):
        with suppress(NotFoundError):
            reader.client.restore_snapshot(snapshot, table="events", to_table="copy", origin=origin)

    parts = reader.client.list_parts("copy")
    assert parts == successor.client.list_parts("events")


def test_origin_selects_a_dropped_members_content_in_a_named_table(cluster):
    first, second, spare = start_members(cluster)
    for writer in (first, second):
        insert_replicated_part(writer, spare, "events", writer.name.encode())
    snapshot = wait_for_snapshot(spare)
    drop_member(cluster, first, "--discard-tables")
    spare.client.promote("second", table="events")
    spare.client.drop_part("events", "p")
    spare.client.restore_snapshot(snapshot, table="events", origin="first")
    assert spare.client.read_file("events", "p", "data") == b"first"


def test_restore_of_all_tables_selects_an_origin_that_is_dropped_after_the_snapshot(cluster):
    first, second, spare = start_members(cluster)
    for writer in (first, second):
        insert_replicated_part(writer, spare, "events", writer.name.encode())
    snapshot = wait_for_snapshot(spare)
    drop_member(cluster, first, "--discard-tables")
    client = spare.client
    client.promote("second")
    client.drop_part("events", "p")

    with pytest.raises(NotFoundError, match="misspelled"):
        client.restore_snapshot(snapshot, origin="misspelled")
    client.restore_snapshot(snapshot, origin="first")
    assert client.read_file("events", "p", "data") == b"first"
