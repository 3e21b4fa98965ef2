"""A snapshot restores ClickHouse's tables while ClickHouse runs."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from blobpool import ConflictError, InvalidArgumentError, TransientError
from clickhouse_checks import (
    count_detached_parts,
    run_statements,
    summarize_server,
    wait_for_rows,
    wait_for_summary,
)
from clickhouse_outages import has_pending_commit
from harness import wait_until
from harness.clickhouse import ClickHouseError

CREATE_MATERIALIZED_VIEW = (
    "CREATE MATERIALIZED VIEW d.rows ENGINE = MergeTree ORDER BY id POPULATE AS SELECT * FROM d.t"
)


def insert_rows(server, table, start, row_count=10):
    server.run_query(f"INSERT INTO {table} (id) SELECT number FROM numbers({start}, {row_count})")


def create_saved_tables(server):
    """Creates d.t and d.other with 10 rows each, and then the snapshot "s"."""
    server.run_query("CREATE DATABASE d")
    for table in ["d.t", "d.other"]:
        server.run_query(
            f"CREATE TABLE {table} (id UInt64, value UInt64 DEFAULT id)"
            " ENGINE = MergeTree ORDER BY id"
        )
        insert_rows(server, table, 0)
    server.member.client.create_snapshot("s")


@pytest.fixture
def servers(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    create_saved_tables(writer)
    return writer, reader


def check_tables(servers, **row_counts):
    """Each table has the ids below its row count: at once on the writer, and then on readers."""
    writer, *readers = servers
    for table, row_count in row_counts.items():
        query = f"SELECT id, value FROM d.{table} ORDER BY id"
        expected_rows = [[index, index] for index in range(row_count)]
        assert writer.run_query(query) == expected_rows
        for reader in readers:
            wait_for_rows(reader, query, expected_rows)
    assert count_detached_parts(writer) == 0


@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE d.t",
        "DROP TABLE d.t SYNC",
        "TRUNCATE TABLE d.t",
        "ALTER TABLE d.t DROP COLUMN value",
        "RENAME TABLE d.t TO d.renamed",
        "CREATE OR REPLACE TABLE d.t (text String) ENGINE = MergeTree ORDER BY text",
    ],
)
def test_one_command_undoes_a_statement_and_keeps_the_other_tables(fleet, servers, statement):
    writer, reader = servers
    for table in ["d.t", "d.other"]:
        insert_rows(writer, table, 10)
    writer.run_query(statement)
    wait_for_summary(reader, summarize_server(writer))

    fleet.cluster.run_cli(
        "snapshot", "restore", "s", "--table", "d.t", "--server", writer.member.url
    )

    check_tables(servers, t=10, other=20)
    insert_rows(writer, "d.t", 10, 5)
    check_tables(servers, t=15)
    expected = summarize_server(writer)
    writer.restart()
    assert summarize_server(writer) == expected
    writer.restart_with_member()
    assert summarize_server(writer) == expected


@pytest.mark.parametrize("database", ["d", "new"])
def test_copy_is_independent_of_the_live_table(servers, database):
    writer, reader = servers
    insert_rows(writer, "d.t", 10)
    copy = f"{database}.copy"

    result = writer.member.client.restore_snapshot("s", table="d.t", to_table=copy)

    assert not result.needs_clickhouse_start
    insert_rows(writer, copy, 10, 5)
    wait_for_rows(reader, f"SELECT count() FROM {copy}", [[15]])
    writer.restart_with_member()
    assert writer.fetch_value(f"SELECT count() FROM {copy}") == 15
    writer.run_query(f"DROP TABLE {copy} SYNC")
    check_tables(servers, t=20, other=10)


def test_whole_restore_returns_a_dropped_database_and_keeps_a_newer_one(servers):
    writer, reader = servers
    run_statements(
        writer,
        "CREATE DICTIONARY d.lookup (id UInt64, value UInt64) PRIMARY KEY id"
        " SOURCE(CLICKHOUSE(DB 'd' TABLE 'other')) LAYOUT(FLAT()) LIFETIME(0)",
        "CREATE VIEW d.a_view AS SELECT * FROM d.t",
        CREATE_MATERIALIZED_VIEW,
    )
    writer.member.client.create_snapshot("views")
    run_statements(writer, "CREATE DATABASE newer", "CREATE TABLE newer.t AS d.t")
    expected = summarize_server(writer)
    writer.run_query("DROP DATABASE d SYNC")

    writer.member.client.restore_snapshot("views")

    assert summarize_server(writer) == expected
    wait_for_summary(reader, expected)
    insert_rows(writer, "d.t", 10)
    check_tables(servers, t=20, a_view=20, rows=20)


def test_materialized_view_is_restored_only_with_its_name_and_uuid(servers):
    writer, _ = servers
    writer.run_query(CREATE_MATERIALIZED_VIEW)
    writer.member.client.create_snapshot("view")
    with pytest.raises(InvalidArgumentError, match="is a materialized view"):
        writer.member.client.restore_snapshot("view", table="d.rows", to_table="d.copy")
    writer.run_query("DROP TABLE d.rows")
    with pytest.raises(ConflictError, match="not finished dropping the materialized view"):
        writer.member.client.restore_snapshot("view")
    writer.restart_with_member()
    writer.member.client.restore_snapshot("view")
    check_tables(servers, rows=10)


def test_reused_part_name_is_not_answered_from_a_cache(servers):
    writer, _ = servers
    setting = "<query_condition_cache_size>1000000</query_condition_cache_size>"
    writer.write_configuration("cache", f"<clickhouse>{setting}</clickhouse>")
    writer.restart()
    query = "SELECT count() FROM d.t WHERE value % 1000 = 12"
    insert_rows(writer, "d.t", 500)
    assert writer.fetch_value(query) == 0
    writer.member.client.restore_snapshot("s", table="d.t")
    insert_rows(writer, "d.t", 10)
    assert writer.fetch_value(query) == 1


def test_rollback_during_inserts_keeps_every_later_insert(servers):
    writer, reader = servers
    acknowledged_ids = []
    stop_event = threading.Event()

    def insert_until_stopped():
        row_id = 100
        while not stop_event.is_set():
            row_id += 1
            with suppress(ClickHouseError):
                insert_rows(writer, "d.t", row_id, 1)
                acknowledged_ids.append(row_id)

    with ThreadPoolExecutor() as executor:
        inserter = executor.submit(insert_until_stopped)
        try:
            wait_until(lambda: len(acknowledged_ids) >= 10, "inserts before the restore")
            earlier_ids = set(acknowledged_ids)
            writer.member.client.restore_snapshot("s", table="d.t")
            later_index = len(acknowledged_ids) + 1
            wait_until(lambda: len(acknowledged_ids) >= later_index + 10, "inserts after it")
        finally:
            stop_event.set()
        inserter.result()

    ids = {row[0] for row in writer.run_query("SELECT id FROM d.t")}
    assert ids >= {*range(10), *acknowledged_ids[later_index:]}
    assert not ids & earlier_ids
    wait_for_summary(reader, summarize_server(writer))


def test_restore_that_clickhouse_cannot_load_is_refused(servers):
    writer, reader = servers
    check_tables(servers, t=10, other=10)
    reader.member.client.create_snapshot("replica")
    insert_rows(writer, "d.t", 10)
    check_tables(servers, t=20)

    for to_table, message in [
        ("copy", r"must be DATABASE\.TABLE"),
        ("a%b.t", r"must be spelled a%25b\.t"),
        ("system.t", "reserved database"),
        ("d." + "é" * 36, "has 217 bytes"),
    ]:
        with pytest.raises(InvalidArgumentError, match=message):
            writer.member.client.restore_snapshot("s", table="d.t", to_table=to_table)
    with pytest.raises(ConflictError, match="written by member=writer-0"):
        reader.member.client.restore_snapshot("replica", table="d.t")
    with pytest.raises(ConflictError, match="is written by member"):
        reader.member.client.restore_snapshot("replica")
    check_tables(servers, t=20)


def test_rollback_that_an_outage_interrupts_leaves_the_table_attached(fleet, servers):
    writer, _ = servers
    insert_rows(writer, "d.t", 10)
    client = writer.member.make_client(retry_timeout=0)
    with fleet.cluster.emulator.inject_fault("error", status=500), pytest.raises(TransientError):
        client.restore_snapshot("s", table="d.t")
    wait_for_rows(writer, "SELECT count() FROM d.t", [[20]])
    writer.member.client.restore_snapshot("s", table="d.t")
    check_tables(servers, t=10)


def test_rollback_has_no_effect_until_clickhouse_runs(servers):
    writer, _ = servers
    insert_rows(writer, "d.t", 10)
    writer.kill()
    with pytest.raises(ConflictError, match="start ClickHouse"):
        writer.member.client.restore_snapshot("s", table="d.t")
    result = writer.member.client.restore_snapshot("s", table="d.t", to_table="d.copy")
    assert result.needs_clickhouse_start
    writer.restart()
    check_tables(servers, t=20, copy=10)
    writer.member.client.restore_snapshot("s", table="d.t")
    check_tables(servers, t=10)


def test_follower_keeps_an_insert_that_the_snapshot_has_under_its_staging_name(fleet, servers):
    writer, reader = servers
    client, row_count = writer.member.client, 10

    def save_staged_insert():
        nonlocal row_count
        client.delete_snapshot("s")
        # A snapshot first commits every earlier change, so it must begin before the rename.
        rule = {"operations": ["conditional_put"], "delay_seconds": 0.2}
        with (
            fleet.cluster.emulator.inject_fault("stall", **rule),
            ThreadPoolExecutor(1) as executor,
        ):
            insert = executor.submit(insert_rows, writer, "d.t", row_count)
            wait_until(lambda: insert.done() or has_pending_commit(writer), "a commit is pending")
            client.create_snapshot("s")
            insert.result()
        row_count += 10
        return any("tmp_insert_" in part.name for part in client.list_parts("d.t", snapshot="s"))

    wait_until(save_staged_insert, "a snapshot precedes the commit of an insert's rename")
    insert_rows(writer, "d.t", row_count)
    check_tables(servers, t=row_count + 10)
    emulator, observed_counts = fleet.cluster.emulator, set()
    with (
        emulator.inject_fault("stall", operations=["conditional_put"], delay_seconds=0.5),
        ThreadPoolExecutor(1) as executor,
    ):
        restore = executor.submit(client.restore_snapshot, "s", table="d.t")
        while not restore.done() or row_count + 10 == min(observed_counts):
            observed_counts.add(reader.fetch_value("SELECT count() FROM d.t"))
            assert not restore.done() or restore.result()
    assert min(observed_counts) == row_count
    check_tables(servers, t=row_count)


def test_table_is_not_loaded_while_the_commit_of_its_restore_stalls(fleet, servers):
    writer = servers[0]
    insert_rows(writer, "d.t", 10)
    # The stall spans an audit of the agent, which finds the read-only copy of an own table.
    rule = {"operations": ["conditional_put"], "delay_seconds": 1.5}
    with fleet.cluster.emulator.inject_fault("stall", **rule):
        writer.member.client.restore_snapshot("s", table="d.t")
    check_tables(servers, t=10)


@pytest.mark.parametrize("engine", ["StripeLog", "Set"])
def test_file_table_that_is_restored_empty_accepts_inserts(fleet, engine):
    [writer] = fleet.start_servers({"writer": []})
    server_arguments = ["--server", writer.member.url]
    writer.run_query("CREATE DATABASE d")
    writer.run_query(f"CREATE TABLE d.t (id UInt8) ENGINE = {engine} SETTINGS disk = 'blobpool'")
    writer.run_query("TRUNCATE TABLE d.t")
    fleet.cluster.run_cli("snapshot", "create", "empty", *server_arguments)
    writer.run_query("INSERT INTO d.t VALUES (1)")
    fleet.cluster.run_cli("snapshot", "restore", "empty", "--table", "d.t", *server_arguments)
    writer.run_query("INSERT INTO d.t VALUES (2)")
    assert writer.run_query("SELECT 1 IN d.t, 2 IN d.t") == [[0, 1]]


def test_restore_refuses_statements_that_move_its_table_names(servers):
    writer = servers[0]
    insert_rows(writer, "d.t", 10)
    writer.run_query("RENAME TABLE d.other TO d.renamed")
    query = (
        "SELECT sum(sleepEachRow(0.1)) FROM numbers(3000) UNION ALL SELECT id FROM d.t"
        " SETTINGS max_block_size = 1"
    )
    condition = "query LIKE 'SELECT sum(sleep%'"
    with ThreadPoolExecutor() as executor:
        # The restore waits for this query.
        executor.submit(writer.run_query, query)
        try:
            query = f"SELECT count() FROM system.processes WHERE {condition} AND read_rows > 0"
            wait_for_rows(writer, query, [[1]])
            restore = executor.submit(writer.member.client.restore_snapshot, "s")
            query = "SELECT storage_policy LIKE '%view%' FROM system.tables WHERE name = 't'"
            wait_for_rows(writer, query, [[1]])
            for statement in [
                "CREATE TABLE d.other AS d.renamed",
                "RENAME TABLE d.renamed TO d.other",
                "RENAME DATABASE d TO e",
            ]:
                with pytest.raises(ClickHouseError, match="Resource temporarily unavailable"):
                    writer.run_query(statement)
        finally:
            writer.run_query(f"KILL QUERY WHERE {condition}")
        restore.result()
    check_tables(servers, t=10, other=10, renamed=10)
    run_statements(writer, "EXCHANGE TABLES d.t AND d.other", "RENAME DATABASE d TO e")


def test_whole_restore_skips_the_temporary_table_of_a_replacement(servers):
    writer = servers[0]
    writer.run_query("CREATE TABLE d._tmp_replace_1 AS d.t")
    writer.member.client.create_snapshot("later")
    run_statements(writer, "DROP TABLE d._tmp_replace_1", "DROP TABLE d.t")
    writer.member.client.restore_snapshot("later")
    assert writer.run_query("SHOW TABLES FROM d") == [["other"], ["t"]]
