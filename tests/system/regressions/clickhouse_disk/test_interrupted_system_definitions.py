"""An outage fails and reverts a definition change in the database `system`."""

import pytest

from clickhouse_checks import run_statements, wait_for_recovery
from clickhouse_outages import interrupt_commit
from clickhouse_tables import MERGE_TREE

TABLE_LISTING = "SHOW TABLES FROM system LIKE 'custom%'"


@pytest.mark.parametrize("is_retried", [False, True])
@pytest.mark.parametrize(
    "statement",
    [
        f"CREATE TABLE system.custom_log_0 {MERGE_TREE}",
        "RENAME TABLE system.custom_log TO system.custom_log_0",
    ],
    ids=["create", "rename"],
)
def test_pool_has_the_tables_that_the_server_showed(fleet, statement, is_retried):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        f"CREATE TABLE system.custom_log {MERGE_TREE}",
        "INSERT INTO system.custom_log VALUES (1)",
    )
    with interrupt_commit(fleet, writer, statement) as reply:
        assert "temporarily unavailable" in str(reply.exception(60))
        assert writer.run_query(TABLE_LISTING) == [["custom_log"]]
    wait_for_recovery(writer)
    if is_retried:
        writer.run_query(statement)
    tables = writer.run_query(TABLE_LISTING)
    writer.restart_with_member(empty_disk=True)
    assert writer.run_query(TABLE_LISTING) == tables
    assert writer.run_query("SELECT id FROM merge('system', '^custom')") == [[1]]
