"""A CREATE OR REPLACE that a planned promotion fails leaves no temporary table."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables
from harness import wait_until

REPLACE_TABLE = (
    f"CREATE OR REPLACE TABLE d.t {MERGE_TREE} AS SELECT number + sleep(0.1) FROM system.numbers"
    " SETTINGS max_block_size = 1"
)


@pytest.mark.parametrize("follow_rules", [["old"], []], ids=["follower", "other_member"])
def test_promotion_leaves_no_table_of_a_failed_replacement(fleet, follow_rules):
    old, new = fleet.start_servers({"old": [], "new": follow_rules})
    create_tables(old, "t")
    old.run_query("INSERT INTO d.t VALUES (1)")

    def list_temporary_tables(server):
        return [table for table in server.member.client.list_tables() if "replace" in table.name]

    with ThreadPoolExecutor() as executor:
        replacement = executor.submit(find_error, old, REPLACE_TABLE)
        try:
            wait_until(lambda: list_temporary_tables(old), "the temporary table is committed")
            new.member.client.promote(old.name)
        finally:
            old.run_query("KILL QUERY WHERE startsWith(query, 'CREATE OR REPLACE')")
    assert replacement.result()
    wait_for_rows(new, "SELECT id FROM d.t", [[1]])
    for server in (new, old):
        wait_for_rows(server, "SHOW TABLES FROM d", [["t"]])
    assert list_temporary_tables(new) == []


def test_promotion_keeps_a_user_table_with_the_temporary_prefix(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "_tmp_replace_orders_1", "_tmp_replace_0123456789abcdef_suffix")
    new.member.client.promote(old.name)
    wait_for_rows(new, "SHOW TABLES FROM d", [["_tmp_replace_orders_1"]])
    old.member.client.promote(new.name, failback=True)
    old.run_query("INSERT INTO d._tmp_replace_orders_1 VALUES (1)")
