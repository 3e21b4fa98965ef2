"""Queries and assertions that the ClickHouse tests share."""

import contextlib

from harness import wait_until
from harness.clickhouse import ClickHouseError, summarize_table
from raw_api import list_problem_kinds

IN_DOUBT_PROBLEM = "clickhouse_table_in_doubt"
_IS_USER_DATABASE = (
    "lower({0}) NOT IN ('system', 'information_schema') AND NOT startsWith({0}, '.')"
)


def quote_name(*components):
    escaped = (name.replace("\\", "\\\\").replace("`", "\\`") for name in components)
    return ".".join(f"`{name}`" for name in escaped)


def run_statements(server, *statements):
    for statement in statements:
        server.run_query(statement)


def find_error(server, statement, timeout=300):
    """Runs `statement`, and returns its error message, or None."""
    try:
        server.run_query(statement, timeout)
    except ClickHouseError as error:
        return str(error)
    return None


def find_problem(server, kind):
    """Returns the message of the member's health problem of that kind, or an empty string."""
    problems = server.member.client.request_json("GET", "/v1/status")["problems"]
    return next((problem["message"] for problem in problems if problem["kind"] == kind), "")


def summarize_server(server):
    """Returns the databases, and each table's engine, columns and content."""
    databases = server.run_query(
        f"SELECT name FROM system.databases WHERE {_IS_USER_DATABASE.format('name')} ORDER BY name"
    )
    tables = server.run_query(
        "SELECT database, name, engine, sorting_key, comment FROM system.tables"
        f" WHERE {_IS_USER_DATABASE.format('database')} AND NOT startsWith(name, '.')"
    )
    summary = {"databases": databases}
    for database, name, *properties in tables:
        table = quote_name(database, name)
        columns = server.run_query(f"DESCRIBE TABLE {table}")
        summary[table] = [summarize_table(server, table), properties, columns]
    return summary


def wait_for_result(fetch_result, expected):
    """Waits until `fetch_result` returns `expected`. Until then it may fail."""
    actual = None

    def is_expected():
        nonlocal actual
        try:
            actual = fetch_result()
        except ClickHouseError as error:
            actual = error
        return actual == expected

    with contextlib.suppress(TimeoutError):
        wait_until(is_expected, "the result is as expected", interval=0.02)
    assert actual == expected, f"expected={expected}, actual={actual}"


def wait_for_rows(server, query, expected_rows):
    wait_for_result(lambda: server.run_query(query), expected_rows)


def wait_for_summary(server, expected_summary):
    wait_for_result(lambda: summarize_server(server), expected_summary)


def wait_for_recovery(writer):
    """Waits until `writer` commits again, and shows the outcome of each interrupted statement."""
    wait_for_rows(writer, "CREATE OR REPLACE VIEW default.recovered AS SELECT 1", [])
    wait_until(
        lambda: IN_DOUBT_PROBLEM not in list_problem_kinds(writer.member), "no table is in doubt"
    )


def count_detached_parts(server):
    return server.fetch_value("SELECT count() FROM system.detached_parts")
