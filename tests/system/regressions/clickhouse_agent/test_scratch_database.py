"""The agent's database `.blobpool` works under any UUID."""

import pytest

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables


@pytest.mark.parametrize("has_new_mount", [False, True])
def test_promotion_keeps_rows_if_the_scratch_database_has_another_uuid(fleet, has_new_mount):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    # RESTORE ALL runs the same statement.
    spare.run_query("CREATE DATABASE `.blobpool`")
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    query = "SELECT id FROM d.t ORDER BY id"
    wait_for_rows(spare, query, [[1]])
    if has_new_mount:
        spare.stop_with_member()
        spare.restart_with_member()
        wait_for_rows(spare, query, [[1]])
    spare.member.client.promote("writer")
    spare.run_query("INSERT INTO d.t VALUES (2)")
    spare.stop_with_member()
    spare.restart_with_member()
    for server in (writer, spare):
        wait_for_rows(server, query, [[1], [2]])
    writer.member.client.promote("spare")
    writer.run_query("INSERT INTO d.t VALUES (3)")
    for server in (writer, spare):
        wait_for_rows(server, query, [[1], [2], [3]])
