"""A former writer's Join table shows no row of an INSERT that it has refused."""

from clickhouse_checks import find_error, run_statements, wait_for_rows
from known_bugs import xfail_known_race
from promotion_support import delay_exchange, start_server_pair, try_query


def is_refused_row_hidden(fleet):
    db1, db2 = start_server_pair(fleet)
    run_statements(
        db1,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64) ENGINE = Join(ANY, LEFT, id) SETTINGS disk = 'blobpool'",
        "INSERT INTO d.t VALUES (1)",
    )
    query = "SELECT id FROM d.t ORDER BY id"
    wait_for_rows(db2, query, [[1]])
    # The query delays the demotion, which discards the rows in memory.
    with delay_exchange(db1, "t"):
        db2.member.client.promote("db1")
        error = find_error(db1, "INSERT INTO d.t VALUES (2)")
        result = try_query(db1, query)

    assert error
    for server in (db1, db2):
        wait_for_rows(server, query, [[1]])
    return isinstance(result, str) or result == [[1]]


def test_former_writer_shows_no_row_of_a_refused_insert(start_fleet):
    xfail_known_race(
        "set_shows_rows_of_failed_insert",
        lambda: is_refused_row_hidden(start_fleet()),
        max_attempt_count=6,
    )
