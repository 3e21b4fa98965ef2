"""A former writer's tables answer correctly during and after their demotion."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, repeat_in_background
from harness import wait_until
from known_bugs import xfail_known_race
from promotion_support import delay_exchange, start_server_pair, try_query

ID_QUERY = "SELECT id FROM d.t ORDER BY id"


def start_replicated_table(fleet, engine="MergeTree PARTITION BY id ORDER BY id"):
    db1, db2 = start_server_pair(fleet)
    run_statements(db1, "CREATE DATABASE d", f"CREATE TABLE d.t (id UInt64) ENGINE = {engine}")
    db1.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(db2, ID_QUERY, [[1]])
    return db1, db2


def test_promotion_ends_concurrent_restore(fleet):
    db1, db2 = start_replicated_table(fleet)
    create_tables(db1, "other")
    db1.member.client.create_snapshot("nightly")
    run_statements(db1, "INSERT INTO d.t VALUES (2)", "INSERT INTO d.other VALUES (2)")
    command = ["snapshot", "restore", "nightly", "--server", db1.member.url, "--table"]
    with delay_exchange(db1, "t") as executor:
        restore = executor.submit(fleet.cluster.run_cli, *command, "d.t", check=False, timeout=60)
        wait_until(lambda: not db1.member.is_ready("write=d.t"), "the restore has suspended d.t")
        db2.member.client.promote("db1", table="d.t")
        restore.result()
    fleet.cluster.run_cli(*command, "d.other")
    db2.run_query("INSERT INTO d.t VALUES (3)")
    wait_for_rows(db1, ID_QUERY, db2.run_query(ID_QUERY))


def test_demotion_fails_waiting_mutation_with_comment(fleet):
    db1, db2 = start_replicated_table(fleet)
    db1.run_query("SYSTEM STOP MERGES d.t")
    statement = "ALTER TABLE /*c*/ d.t DELETE WHERE id + sleep(3) = 1 SETTINGS mutations_sync = 1"
    with ThreadPoolExecutor() as executor:
        mutation = executor.submit(try_query, db1, statement)
        wait_for_rows(db1, "SELECT count() FROM system.mutations WHERE NOT is_done", [[1]])
        db2.member.client.promote("db1")
    assert isinstance(mutation.result(), str)


def test_former_writer_refuses_drop_partition(fleet):
    db1, db2 = start_replicated_table(fleet)
    with delay_exchange(db1, "t"):
        db2.member.client.promote("db1")
        db2.run_query("INSERT INTO d.t VALUES (2)")
        statement = "ALTER TABLE d.t DROP PARTITION 2"
        wait_until(lambda: try_query(db1, statement), "db1 refuses the statement")
        assert "Table is in readonly mode" in try_query(db1, statement)
    db1.member.client.promote("db2", failback=True)
    db1.run_query(statement)
    assert db1.run_query(ID_QUERY) == [[1]]


def is_drop_refused_with_paused_member(fleet):
    db1, db2 = start_replicated_table(fleet)
    with ThreadPoolExecutor() as executor:
        db1.member.pause()
        try:
            db2.member.client.promote("db1")
            db2.run_query("INSERT INTO d.t VALUES (2)")
            statement = executor.submit(try_query, db1, "ALTER TABLE d.t DROP PARTITION 2")
            wait([statement], timeout=15)
        finally:
            db1.member.resume()
    result = statement.result()
    return isinstance(result, str)


def test_former_writer_with_a_paused_member_refuses_drop_partition(start_fleet):
    xfail_known_race(
        "former_writer_acknowledges_drop_partition",
        lambda: is_drop_refused_with_paused_member(start_fleet()),
        max_attempt_count=6,
    )


def test_table_is_followed_after_cancelled_promotion(fleet):
    db1, db2 = start_replicated_table(fleet)
    with delay_exchange(db2, "t") as executor:
        executor.submit(db2.member.make_client(retry_timeout=0).promote, "db1")
        wait_until(lambda: '"promoted"' in db2.member.read_log(), "db2 has accepted the table")
        db1.member.client.promote("db2", failback=True)
    db1.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(db2, ID_QUERY, [[1], [2]])


def test_former_writer_keeps_table_with_pending_definition(fleet):
    db1, db2 = start_replicated_table(fleet)
    emulator = fleet.cluster.emulator
    results = set()
    with ThreadPoolExecutor() as executor:
        emulator.add_fault("throttle", access_key=db1.member.access_key, operations=["put"])
        executor.submit(try_query, db1, "ALTER TABLE d.t MODIFY COMMENT 'new'")
        condition = "query_kind = 'Alter' AND elapsed > 1"
        wait_for_rows(db1, f"SELECT 1 FROM system.processes WHERE {condition}", [[1]])
        db1.member.kill()
        emulator.clear_faults()
        db2.member.client.promote("db1")
        db2.run_query("INSERT INTO d.t VALUES (2)")
        with repeat_in_background(lambda: results.add(str(try_query(db1, ID_QUERY)))):
            db1.member.restart(keep_mount=True)
            wait_for_rows(db1, ID_QUERY, [[1], [2]])
    assert not any("UNKNOWN_TABLE" in result for result in results)


def does_log_select_succeed_in_promotion(fleet):
    db1, db2 = start_replicated_table(fleet, "TinyLog SETTINGS disk = 'blobpool'")
    directory = Path(db1.fetch_value("SELECT data_paths[1] FROM system.tables WHERE name = 't'"))
    insert = (
        "INSERT INTO d.t SELECT rand64() FROM numbers(1000000) UNION ALL SELECT number"
        " FROM numbers(1) WHERE sleep(3) + sleep(2.9) > 0"
        " SETTINGS min_insert_block_size_rows = 1, max_threads = 4"
    )
    with ThreadPoolExecutor() as executor:
        executor.submit(try_query, db1, insert)
        wait_until(lambda: (directory / "id.bin").stat().st_size > 1e6, "the INSERT has appended")
        query = executor.submit(try_query, db1, "SELECT countIf(id > 0) FROM d.t")
        db2.member.client.promote("db1")
    return isinstance(query.result(), list)


def test_log_select_continues_during_promotion(start_fleet):
    xfail_known_race(
        "promotion_fails_log_select",
        lambda: does_log_select_succeed_in_promotion(start_fleet()),
        max_attempt_count=6,
    )
