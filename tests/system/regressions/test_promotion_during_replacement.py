"""A CREATE OR REPLACE that a planned promotion fails leaves no temporary table."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables
from harness import wait_until
from known_bugs import xfail_known_bug
from promotion_support import start_server_pair

REPLACE_TABLE = (
    f"CREATE OR REPLACE TABLE d.t {MERGE_TREE} AS SELECT number + sleep(0.1) FROM system.numbers"
    " SETTINGS max_block_size = 1"
)


def test_promotion_leaves_no_table_of_a_failed_replacement(fleet):
    old, new = start_server_pair(fleet)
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
    with suppress(TimeoutError):
        wait_until(lambda: not list_temporary_tables(new), "the table is dropped", timeout=5)
    with xfail_known_bug("promotion_leaves_replacement_table", is_race=True):
        assert list_temporary_tables(new) == []
