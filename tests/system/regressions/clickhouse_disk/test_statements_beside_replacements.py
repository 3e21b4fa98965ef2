"""Running statements and the replacement of a table neither fail nor block each other."""

from concurrent.futures import ThreadPoolExecutor, wait

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import repeat_in_background
from known_bugs import xfail_known_bug, xfail_known_race
from promotion_support import start_server_pair, try_query

RECOVERY_TIMEOUT_SECONDS = 30
COUNT_QUERY = "SELECT count() FROM d.t"


def start_followed_table(fleet):
    db1, db2 = start_server_pair(fleet)
    run_statements(
        db1,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64) ORDER BY id SETTINGS index_granularity = 1",
        "INSERT INTO d.t VALUES (1)",
    )
    wait_for_rows(db2, COUNT_QUERY, [[1]])
    return db1, db2


def test_follower_applies_definition_beside_overlapping_slowly_planned_queries(fleet):
    db1, db2 = start_followed_table(fleet)
    query = (
        f"{COUNT_QUERY} WHERE id >= (SELECT sum(sleepEachRow(1)) FROM numbers(900))"
        " SETTINGS max_block_size = 1"
    )
    comment_query = "SELECT comment FROM system.tables WHERE database = 'd' AND name = 't'"
    running_queries = f"FROM system.processes WHERE startsWith(query, '{COUNT_QUERY} WHERE')"
    with ThreadPoolExecutor() as executor:
        try:
            # Each query is cancelled only when the next one has been planning for 6 s.
            for index in range(RECOVERY_TIMEOUT_SECONDS // 6):
                executor.submit(try_query, db2, f"{query}, log_comment = '{index}'")
                is_newest = f"Settings['log_comment'] = '{index}'"
                wait_for_rows(
                    db2, f"SELECT read_rows >= 6 {running_queries} AND {is_newest}", [[1]]
                )
                db2.run_query(
                    f"KILL QUERY WHERE query_id IN (SELECT query_id {running_queries}"
                    f" AND NOT {is_newest})"
                )
                if index == 0:
                    db1.run_query("ALTER TABLE d.t MODIFY COMMENT 'new'")
            comment = db2.fetch_value(comment_query)
        finally:
            db2.run_query(f"KILL QUERY WHERE query_id IN (SELECT query_id {running_queries})")
    wait_for_rows(db2, comment_query, [["new"]])
    with xfail_known_bug("slowly_planned_queries_keep_follower_stale"):
        assert comment == "new"


def test_failback_finishes_beside_query_from_before_the_demotion(fleet):
    db1, db2 = start_followed_table(fleet)
    db1.run_query("INSERT INTO d.t SELECT number FROM numbers(300)")
    query = "SELECT sum(sleepEachRow(1) + id) FROM d.t SETTINGS max_block_size = 1, max_threads = 1"
    condition = "startsWith(query, 'SELECT sum(sleepEachRow')"
    with ThreadPoolExecutor() as executor:
        executor.submit(try_query, db1, query)
        try:
            wait_for_rows(
                db1, f"SELECT 1 FROM system.processes WHERE {condition} AND elapsed > 1", [[1]]
            )
            db2.member.client.promote("db1")
            db2.run_query("INSERT INTO d.t VALUES (2)")
            wait_for_rows(db1, COUNT_QUERY, [[302]])
            failback = executor.submit(
                db1.member.make_client(retry_timeout=120).promote, "db2", failback=True
            )
            finished_futures = wait([failback], timeout=RECOVERY_TIMEOUT_SECONDS).done
        finally:
            db1.run_query(f"KILL QUERY WHERE {condition}")
    failback.result()
    db1.run_query("INSERT INTO d.t VALUES (3)")
    assert finished_futures


def test_select_of_null_table_continues_during_promotion(fleet):
    db1, db2 = start_followed_table(fleet)
    run_statements(
        db1,
        "CREATE TABLE d.input (id UInt64) ENGINE = Null",
        "CREATE MATERIALIZED VIEW d.view TO d.t AS SELECT id FROM d.input",
    )
    query = "SELECT count() FROM d.input"
    wait_for_rows(db2, query, [[0]])

    def do_all_queries_succeed():
        results = set()
        with repeat_in_background(
            lambda: results.add(str(try_query(db1, query))),
            lambda: results.add(str(try_query(db2, query))),
        ):
            db2.member.client.promote("db1")
            db1.member.client.promote("db2", failback=True)
        return results == {"[[0]]"}

    xfail_known_race(
        "promotion_fails_null_table_statements", do_all_queries_succeed, max_attempt_count=30
    )
