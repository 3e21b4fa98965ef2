"""Queries and assertions that the ClickHouse tests share."""

import contextlib

from harness import wait_until
from harness.clickhouse import ClickHouseError, summarize_table

_IS_USER_DATABASE = (
    "lower({0}) NOT IN ('system', 'information_schema') AND NOT startsWith({0}, '.')"
)


def quote_name(*components):
    escaped = (name.replace("\\", "\\\\").replace("`", "\\`") for name in components)
    return ".".join(f"`{name}`" for name in escaped)


def run_statements(server, *statements):
    for statement in statements:
        server.run_query(statement)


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


def count_detached_parts(server):
    return server.fetch_value("SELECT count() FROM system.detached_parts")
