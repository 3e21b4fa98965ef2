"""Statements that create or move a table's name after a promotion."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import wait_until

LOCAL_TABLE = "(id UInt64) ENGINE = Memory"


def test_promoted_table_is_exchanged_with_an_own_table(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "orders")
    create_tables(new, "staging")
    new.member.client.promote("old")
    run_statements(
        new,
        "INSERT INTO d.staging VALUES (1)",
        "EXCHANGE TABLES d.orders AND d.staging",
        "INSERT INTO d.orders VALUES (2)",
        "INSERT INTO d.staging VALUES (3)",
    )
    assert list_ids(new, "staging") == [3]
    wait_for_rows(old, "SELECT id FROM d.orders ORDER BY id", [[1], [2]])


def test_former_writer_names_local_tables_while_its_successor_is_down(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "pooled", "dropped")
    run_statements(old, "DROP TABLE d.dropped SYNC", f"CREATE TABLE d.local {LOCAL_TABLE}")
    new.member.client.promote("old")
    new.run_query(f"CREATE TABLE d.of_successor {LOCAL_TABLE}")
    new.run_query("INSERT INTO d.pooled VALUES (1)")
    wait_for_rows(old, "SELECT id FROM d.pooled", [[1]])
    new.member.kill()
    run_statements(
        old,
        f"CREATE OR REPLACE TABLE d.local {LOCAL_TABLE} AS SELECT 5 AS id",
        "RENAME TABLE d.local TO d.dropped",
        f"CREATE TABLE d.further {LOCAL_TABLE}",
    )
    assert list_ids(old, "dropped") == [5]
    run_statements(
        old, "RENAME TABLE d.further TO d.of_successor", "INSERT INTO d.of_successor VALUES (6)"
    )
    new.restart_with_member()
    assert (list_ids(old, "of_successor"), list_ids(new, "of_successor")) == ([6], [])
    new.run_query("CREATE OR REPLACE TABLE d.pooled ORDER BY id AS SELECT 2 AS id")
    wait_for_rows(old, "SELECT id FROM d.pooled", [[2]])


@pytest.mark.parametrize("pattern", ["*", "d.ord*"])
def test_failback_returns_a_renamed_table(fleet, pattern):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "orders")
    new.member.client.promote("old", table=pattern)
    create_tables(new, "created")
    run_statements(
        new,
        "RENAME TABLE d.orders TO d.intermediate",
        "RENAME TABLE d.intermediate TO d.archive",
        "RENAME TABLE d.created TO d.retained",
        "INSERT INTO d.archive VALUES (1)",
    )
    assert old.member.client.promote("new", failback=True).tables == ["d.archive"]
    old.run_query("INSERT INTO d.archive VALUES (2)")
    new.run_query("INSERT INTO d.retained VALUES (3)")
    wait_for_rows(new, "SELECT id FROM d.archive ORDER BY id", [[1], [2]])


def test_table_that_is_attached_during_its_handover_stays_readable(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "t")
    old.run_query("INSERT INTO d.t VALUES (1)")
    select_uuid = "SELECT uuid FROM system.tables WHERE database = 'd' AND name = 't'"
    writable_uuid = old.run_query(select_uuid)

    def wait_for_process(condition):
        wait_for_rows(old, f"SELECT count() FROM system.processes WHERE {condition}", [[1]])

    def start_statement(statement, condition):
        future = executor.submit(old.run_query, statement)
        wait_for_process(condition)
        return future

    def is_demoted():
        assert old.run_query("SELECT count() FROM d.t") == [[1]]
        uuid = old.run_query(select_uuid)
        assert uuid
        return uuid != writable_uuid

    is_slow_query = "startsWith(query, 'SELECT id FROM d.t UNION')"
    with ThreadPoolExecutor(2) as executor:
        start_statement(
            "SELECT id FROM d.t UNION ALL SELECT number FROM numbers(600) "
            "WHERE sleepEachRow(0.1) SETTINGS max_block_size = 1",
            f"{is_slow_query} AND read_rows > 0",
        )
        old.run_query("DETACH TABLE d.t")
        # It has read the definition when it waits for the query of the detached table.
        attachment = start_statement(
            "ATTACH TABLE d.t SETTINGS database_atomic_wait_for_drop_and_detach_synchronously = 1",
            "startsWith(query, 'ATTACH') AND ProfileEvents['FileOpen'] > 0",
        )
        new.member.client.promote("old")
        # The agent waits for the ATTACH.
        wait_for_process("query_kind IN ('Rename', 'Drop')")
        old.run_query(f"KILL QUERY WHERE {is_slow_query}")
        attachment.result()
        wait_until(is_demoted, "the table is demoted", interval=0)
