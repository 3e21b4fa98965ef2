"""A Buffer table acknowledges only rows that can reach its destination."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until
from promotion_support import start_server_pair, try_query

COUNT_QUERY = "SELECT count() FROM d.events"
INSERT = "INSERT INTO d.input SELECT number FROM numbers(100)"
REFUSAL = "another member writes the Buffer"


def create_buffer(server, name, destination):
    """No threshold of the table flushes it during a test."""
    server.run_query(
        f"CREATE TABLE d.{name} (id UInt64)"
        f" ENGINE = Buffer(d, {destination}, 1, 9999, 9999, 1e9, 1e9, 1e10, 1e10)"
    )


@pytest.fixture
def servers(fleet):
    db1, db2 = start_server_pair(fleet)
    run_statements(db1, "CREATE DATABASE d", "CREATE TABLE d.events (id UInt64) ORDER BY id")
    wait_for_rows(db2, COUNT_QUERY, [[0]])
    return db1, db2


@pytest.mark.parametrize("is_chained", [False, True])
def test_promotion_flushes_a_buffer_table_which_then_refuses_inserts(servers, is_chained):
    db1, db2 = servers
    if is_chained:
        create_buffer(db1, "middle", "events")
    create_buffer(db1, "input", "middle" if is_chained else "events")
    db1.run_query(INSERT)
    db2.member.client.promote("db1")
    assert db2.run_query(COUNT_QUERY) == [[100]]
    assert REFUSAL in try_query(db1, INSERT)
    db1.restart()
    wait_for_rows(db1, COUNT_QUERY, [[100]])
    assert REFUSAL in try_query(db1, INSERT)

    db1.member.client.promote("db2", failback=True)
    wait_until(lambda: try_query(db1, INSERT) == [], "the Buffer table accepts inserts")
    db2.member.client.promote("db1")
    assert db2.run_query(COUNT_QUERY) == [[200]]


def test_buffer_table_of_a_follower_accepts_inserts_only_after_its_promotion(servers):
    _, db2 = servers
    create_buffer(db2, "input", "events")
    assert REFUSAL in try_query(db2, INSERT)
    db2.member.client.promote("db1")
    wait_until(lambda: try_query(db2, INSERT) == [], "the Buffer table accepts inserts")
    db2.run_query("OPTIMIZE TABLE d.input")
    assert db2.run_query(COUNT_QUERY) == [[100]]


@pytest.mark.parametrize("database", ["d", "local"])
def test_buffer_table_of_a_follower_refuses_the_first_insert_under_each_new_name(servers, database):
    _, db2 = servers
    db2.run_query("CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'")
    definition = "(id UInt64) ENGINE = Buffer(d, events, 1, 9999, 9999, 1e9, 1e9, 1e10, 1e10)"
    for index in range(3):
        first, second, third = (f"{database}.{name}_{index}" for name in "abc")
        db2.run_query(f"CREATE TABLE {third} (id UInt64) ENGINE = Memory")
        for statement, table in [
            (f"CREATE TABLE {first} {definition}", first),
            (f"CREATE OR REPLACE TABLE {first} {definition}", first),
            (f"RENAME TABLE {first} TO {second}", second),
            (f"EXCHANGE TABLES {second} AND {third}", third),
            (f"EXCHANGE TABLES {second} AND {third}", second),
            (f"CREATE OR REPLACE TABLE {first} {definition}", first),
        ]:
            db2.run_query(statement)
            assert REFUSAL in try_query(db2, f"INSERT INTO {table} VALUES (1)"), statement
        wait_for_rows(db2, f"INSERT INTO {third} VALUES (1)", [])


def test_buffer_table_of_a_stopped_server_prevents_no_promotion(servers):
    db1, db2 = servers
    create_buffer(db1, "input", "events")
    db1.kill()
    assert db2.member.client.promote("db1").tables == ["d.events"]
