"""A statement that cannot be refused fails in an outage too, and its table is reloaded later."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until
from harness.clickhouse import ClickHouseError
from raw_api import list_problem_kinds

PROBLEM = "clickhouse_table_in_doubt"
STATEMENTS = [
    "INSERT INTO d.keys VALUES (2)",
    "INSERT INTO d.pairs VALUES (2)",
    "TRUNCATE TABLE d.truncated",
    "DROP TABLE e.source",
]
QUERY = (
    "SELECT (SELECT count() FROM numbers(9) WHERE number IN d.keys),"
    " (SELECT count() FROM d.pairs), (SELECT count() FROM d.truncated),"
    " (SELECT sum(id) FROM e.source), (SELECT sum(id) FROM e.copy)"
)


def expect_failures(server):
    def expect_failure(statement):
        with pytest.raises(ClickHouseError, match=r"temporarily unavailable|QUERY_WAS_CANCELLED"):
            server.run_query(statement, timeout=60)

    with ThreadPoolExecutor(len(STATEMENTS)) as executor:
        list(executor.map(expect_failure, STATEMENTS))


@pytest.mark.fleet
@pytest.mark.parametrize("restarted_process", [None, "member", "clickhouse"])
def test_failed_statement_takes_effect_at_most_once(fleet, restarted_process):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(writer, "CREATE DATABASE d", "CREATE DATABASE e")
    engines = {"keys": "Set", "pairs": "Join(ALL, LEFT, id)", "truncated": "Join(ANY, LEFT, id)"}
    for table, engine in engines.items():
        run_statements(
            writer,
            f"CREATE TABLE d.{table} (id UInt64) ENGINE = {engine} SETTINGS disk = 'blobpool'",
            f"INSERT INTO d.{table} VALUES (1)",
        )
    run_statements(
        writer,
        "CREATE TABLE e.source (id UInt64) ORDER BY id",
        "CREATE MATERIALIZED VIEW e.copy ORDER BY id AS SELECT id FROM e.source",
        "INSERT INTO e.source VALUES (1)",
    )
    with fleet.cluster.emulator.inject_fault("throttle", operations=["put"]):
        # The retries have no effect.
        for _ in range(2):
            expect_failures(writer)
        wait_until(lambda: PROBLEM in list_problem_kinds(writer.member), "a table is in doubt")
        if restarted_process:
            (writer.member if restarted_process == "member" else writer).kill()
    if restarted_process == "member":
        writer.member.restart(keep_mount=True)
    elif restarted_process:
        writer.restart()
    wait_for_rows(writer, QUERY, [[2, 2, 0, 1, 1]])
    wait_until(lambda: PROBLEM not in list_problem_kinds(writer.member), "the tables are reloaded")
    for table in ["d.keys", "d.pairs", "d.truncated", "e.source"]:
        writer.run_query(f"INSERT INTO {table} VALUES (3)")
    for server in [writer, reader]:
        wait_for_rows(server, QUERY, [[3, 3, 1, 4, 4]])
