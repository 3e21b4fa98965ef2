"""A restore selects the current table's refs, and not those of a dropped member's table."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import map_in_parallel, wait_until
from known_bugs import xfail_known_bug

# A snapshot of this many refs shares the tables' runs, and so has every ref of a name.
MIN_SHARED_REF_COUNT = 4096


def run_on_server(fleet, server, *arguments):
    fleet.cluster.run_cli(*arguments, "--server", server.member.url)


def promote_after_replacement(fleet, replacement_name):
    """Returns the promoted server, which has two members' refs for the part with id=1."""
    names = sorted({"writer", replacement_name}, reverse=True)
    *writers, spare = fleet.start_servers({**{name: [] for name in names}, "spare": names})
    writer, replacement = writers[0], writers[-1]

    def create_table_with_row(server):
        create_tables(server, "t")
        server.run_query("INSERT INTO d.t VALUES (1)")

    create_table_with_row(writer)
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    writer.stop_with_member()
    run_on_server(fleet, spare, "member", "drop", "writer")
    if replacement is writer:
        writer.restart_with_member(empty_disk=True)
    create_table_with_row(replacement)
    replacement.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(spare, "SELECT id FROM d.t ORDER BY id", [[1], [2]])
    run_on_server(fleet, spare, "promote", "--from", replacement_name)
    return spare


def assert_rows_are_restored(fleet, spare):
    arguments = ["snapshot", "restore", "saved", "--table", "d.t"]
    run_on_server(fleet, spare, *arguments)
    run_on_server(fleet, spare, *arguments, "--to-table", "d.copy")
    assert [list_ids(spare, table) for table in ["t", "copy"]] == [[1, 2], [1, 2]]


@pytest.mark.parametrize("statement", ["TRUNCATE TABLE d.t", "DROP TABLE d.t SYNC"])
@pytest.mark.parametrize("replacement_name", ["writer", "replacement"])
def test_restore_returns_a_part_that_a_dropped_member_had_too(fleet, replacement_name, statement):
    spare = promote_after_replacement(fleet, replacement_name)
    run_on_server(fleet, spare, "snapshot", "create", "saved")
    spare.run_query(statement)
    assert_rows_are_restored(fleet, spare)


@pytest.mark.parametrize("replacement_name", ["writer", "replacement"])
def test_restore_selects_among_the_refs_of_a_shared_snapshot(fleet, replacement_name):
    spare = promote_after_replacement(fleet, replacement_name)
    map_in_parallel(
        lambda index: spare.member.client.insert_part("other", str(index), {"data": b"1"}),
        range(MIN_SHARED_REF_COUNT),
    )
    run_on_server(fleet, spare, "snapshot", "create", "saved")
    spare.run_query("DROP TABLE d.t SYNC")
    assert_rows_are_restored(fleet, spare)


def create_table_with_ids(server, ids):
    create_tables(server, "t")
    for row_id in ids:
        server.run_query(f"INSERT INTO d.t VALUES ({row_id})")


@pytest.mark.parametrize("statement", ["DROP PART 'all_1_1_0'", "ADD COLUMN x UInt8"])
def test_rollback_of_a_dropped_writers_table_requires_a_promotion(fleet, statement):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_table_with_ids(writer, [1, 2])
    query = "SELECT * FROM d.t ORDER BY id"
    wait_for_rows(spare, query, [[1], [2]])
    run_on_server(fleet, spare, "snapshot", "create", "saved")
    writer.run_query(f"ALTER TABLE d.t {statement}")
    wait_for_rows(spare, query, [[2]] if statement.startswith("DROP") else [[1, 0], [2, 0]])
    writer.stop_with_member()
    run_on_server(fleet, spare, "member", "drop", "writer")

    with pytest.raises(ConflictError, match="promote --from writer"):
        spare.member.client.restore_snapshot("saved")
    run_on_server(fleet, spare, "promote", "--from", "writer")
    spare.member.client.restore_snapshot("saved")
    assert spare.run_query(query) == [[1], [2]]


def test_restore_with_an_origin_includes_a_part_with_equal_content(fleet):
    ids_by_origin = {"first": [1, 100], "second": [1, 2]}
    *writers, reader = fleet.start_servers(
        {"first": [], "second": [], "reader": list(ids_by_origin)},
        arguments=["--snapshot-interval=2s", "--snapshot-retention=1h"],
    )
    client = reader.member.client
    for writer, ids in zip(writers, ids_by_origin.values(), strict=True):
        create_table_with_ids(writer, ids)

    def has_second_parts(snapshot):
        parts = client.list_parts("d.t", snapshot=snapshot.name)
        return any(part.is_conflicted and part.name == "all_2_2_0" for part in parts)

    wait_until(
        lambda: any(map(has_second_parts, client.list_snapshots()[-1:])),
        "a snapshot has both tables",
    )
    snapshot = client.list_snapshots()[-1].name
    for origin, ids in ids_by_origin.items():
        client.restore_snapshot(snapshot, table="d.t", to_table=f"d.{origin}_copy", origin=origin)
        assert list_ids(reader, f"{origin}_copy") == ids


def test_follower_loads_a_copy_of_a_table_with_superseded_parts(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_table_with_ids(writer, [100, 101])
    wait_for_rows(spare, "SELECT count() FROM d.t", [[2]])
    writer.stop_with_member()
    run_on_server(fleet, spare, "member", "drop", "writer")
    writer.restart_with_member(empty_disk=True)
    create_table_with_ids(writer, [1])
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    run_on_server(fleet, spare, "promote", "--from", "writer")
    spare.member.client.create_snapshot("saved")
    spare.member.client.restore_snapshot("saved", table="d.t", to_table="d.copy")
    assert list_ids(spare, "copy") == [1]

    def has_copy():
        return writer.run_query("EXISTS TABLE d.copy") == [[1]]

    def reports_name_conflict():
        return "several writers" in str(writer.member.client.get_clickhouse_status())

    wait_until(lambda: has_copy() or reports_name_conflict(), "the follower evaluates the copy")
    with xfail_known_bug("restored_copy_is_absent_on_followers"):
        assert has_copy()
