"""A restore of a table that another member has written."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import wait_until


def run_on_server(fleet, server, *arguments):
    fleet.cluster.run_cli(*arguments, "--server", server.member.url)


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

    with pytest.raises(ConflictError, match="is written by member=writer"):
        spare.member.client.restore_snapshot("saved")
    run_on_server(fleet, spare, "member", "drop", "writer", "--to", "spare")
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
