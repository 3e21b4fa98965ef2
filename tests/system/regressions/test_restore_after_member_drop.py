"""A restore selects the current table's refs, and not those of a dropped member's table."""

import pytest

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import map_in_parallel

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
