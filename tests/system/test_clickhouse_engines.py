"""Tables of the Log family, Set and Join, which keep their rows in files and not in parts."""

import pytest

from clickhouse_checks import run_statements

ENGINES = {
    "d.log": "Log",
    "d.tiny_log": "TinyLog",
    "d.stripe_log": "StripeLog",
    "d.set": "Set",
    "d.join": "Join(ANY, LEFT, id)",
}


def list_ids(server, table):
    return server.fetch_value(f"SELECT groupArray(number) FROM numbers(10) WHERE number IN {table}")


@pytest.mark.parametrize("table", ["d.log", "d.stripe_log", "d.join"])
def test_statements_survive_kills_and_a_promotion(fleet, table):
    old, new = fleet.start_servers({"old": [], "new": []})
    run_statements(
        old,
        "CREATE DATABASE d",
        f"CREATE TABLE {table} (id UInt64) ENGINE = {ENGINES[table]} SETTINGS disk = 'blobpool'",
        f"INSERT INTO {table} VALUES (1)",
        f"INSERT INTO {table} VALUES (2)",
    )
    old.restart_with_member()
    old.run_query(f"INSERT INTO {table} VALUES (3)")
    assert list_ids(old, table) == [1, 2, 3]

    old.run_query(f"TRUNCATE {table}")
    old.restart_with_member()
    assert list_ids(old, table) == []

    if table == "d.join":
        # This leaves an empty file, which ClickHouse does not open at its start.
        run_statements(old, "INSERT INTO d.join VALUES (1)", "ALTER TABLE d.join DELETE WHERE 1")
        old.restart_with_member()
        old.run_query("INSERT INTO d.join VALUES (1)")

    run_statements(old, f"TRUNCATE {table}", f"INSERT INTO {table} VALUES (4)")
    new.member.client.promote("old")
    new.restart()
    new.run_query(f"INSERT INTO {table} VALUES (5)")
    assert list_ids(new, table) == [4, 5]
