"""A restore of a table that another member has written."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables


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
