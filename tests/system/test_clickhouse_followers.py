"""The schema agent keeps the tables of followed members current in ClickHouse."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest

from clickhouse_checks import (
    run_statements,
    summarize_server,
    summarize_table,
    wait_for_result,
    wait_for_rows,
    wait_for_summary,
)
from harness import ROOT_DIRECTORY, wait_until
from harness.clickhouse import ClickHouseError
from pool_checks import collect_dead_blobs, get_blob_bytes

LIST_TABLES = "SELECT name FROM system.tables WHERE database = 'd' ORDER BY name"


def create_table(server, table, row_count=10, settings="index_granularity = 8192"):
    run_statements(
        server,
        "CREATE DATABASE IF NOT EXISTS d",
        f"CREATE TABLE {table} (id UInt64, value UInt64) ENGINE = MergeTree PARTITION BY id % 4"
        f" ORDER BY id SETTINGS {settings}",
    )
    insert_rows(server, table, row_count)


def insert_rows(server, table, row_count):
    server.run_query(
        f"INSERT INTO {table} SELECT number, cityHash64(number) FROM numbers({row_count})"
    )


def wait_for_row_count(server, table, row_count):
    wait_for_rows(server, f"SELECT count() FROM {table}", [[row_count]])


def list_table_errors(server):
    return server.member.client.get_clickhouse_status().table_errors


def test_writers_of_one_database_and_their_reader_show_the_union(fleet):
    first, second, reader, partial_reader = fleet.start_servers(
        {"first": ["second"], "second": ["first"], "reader": ["first", "second"]}
        | {"partial": ["first:d.a*"]}
    )
    create_table(first, "d.a", 10)
    create_table(first, "d.other", 1)
    # The second writer creates its table in a database that its agent has created.
    wait_for_row_count(second, "d.a", 10)
    create_table(second, "d.b", 20)
    for server in [first, second, reader]:
        wait_for_rows(server, "SELECT count() FROM d.a, d.b, d.other", [[200]])
        assert server.run_query(LIST_TABLES) == [["a"], ["b"], ["other"]]
    wait_for_row_count(partial_reader, "d.a", 10)
    assert partial_reader.run_query(LIST_TABLES) == [["a"]]

    second.run_query("INSERT INTO d.b SELECT * FROM d.a")
    for statement in ["INSERT INTO d.a VALUES (1, 1)", "ALTER TABLE d.a DROP COLUMN value"]:
        with pytest.raises(ClickHouseError, match="READ_ONLY"):
            second.run_query(statement)

    first.run_query("DROP DATABASE d SYNC")
    second.restart_with_member()
    for server in [first, second, reader]:
        wait_for_rows(server, LIST_TABLES, [["b"]])
        wait_for_row_count(server, "d.b", 30)


def test_writers_that_follow_each_other_each_create_the_database(fleet):
    writers = fleet.start_servers({"first": ["second"], "second": ["first"]})
    for writer in writers:
        writer.run_query("CREATE DATABASE IF NOT EXISTS d")
    for writer in writers:
        create_table(writer, f"d.{writer.name}")
    for writer in writers:
        wait_for_row_count(writer, "d.first, d.second", 100)


def test_promotion_of_some_tables_leaves_the_others_with_their_writer(fleet):
    old, new, reader = fleet.start_servers({"old": [], "new": ["old"], "reader": ["old"]})
    create_table(old, "d.kept")
    create_table(old, "d.moved")
    old.run_query("CREATE VIEW d.moved_view AS SELECT * FROM d.moved")
    wait_for_row_count(new, "d.moved_view", 10)
    fleet.cluster.run_cli(
        "promote", "--from", "old", "--table", "d.moved*", "--server", new.member.url
    )
    with pytest.raises(ClickHouseError, match="Code: "):
        old.run_query("INSERT INTO d.moved VALUES (1, 1)")
    assert new.run_query("SELECT count() FROM d.moved") == [[10]]
    new.restart()
    run_statements(
        new, "INSERT INTO d.moved VALUES (1, 1)", "ALTER TABLE d.moved ADD COLUMN extra UInt8"
    )
    old.run_query("INSERT INTO d.kept VALUES (1, 1), (2, 2)")
    create_table(old, "d.later", 1)
    for server in [old, new, reader]:
        wait_for_row_count(server, "d.kept, d.moved_view, d.later", 12 * 11)
    expected = summarize_server(new)
    old.restart()
    new.restart_with_member()
    for server in [old, new, reader]:
        wait_for_summary(server, expected)


@pytest.mark.parametrize("statement", ["DROP DATABASE d SYNC", "RENAME DATABASE d TO e"])
def test_table_that_a_user_removes_on_a_reader_returns(fleet, statement):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    create_table(writer, "d.t")
    wait_for_row_count(reader, "d.t", 10)
    with pytest.raises(ClickHouseError, match="Read-only file system"):
        reader.run_query("DROP TABLE d.t SYNC")
    writer.run_query("INSERT INTO d.t SELECT * FROM d.t")
    wait_for_row_count(reader, "d.t", 20)
    if statement.startswith("DROP"):
        # Without an own table, the statement is refused.
        create_table(reader, "d.own")
    reader.run_query(statement)
    wait_for_row_count(reader, "d.t", 20)
    assert reader.run_query(LIST_TABLES) == [["t"]]
    assert summarize_table(reader, "d.t") == summarize_table(writer, "d.t")


def test_only_the_writer_of_a_null_table_accepts_inserts(fleet):
    old, new = fleet.start_servers({"old": [], "new": []})
    create_table(old, "d.t")
    run_statements(
        old,
        "CREATE TABLE d.input AS d.t ENGINE = Null",
        "CREATE MATERIALIZED VIEW d.loader TO d.t AS SELECT * FROM d.input",
    )
    new.member.client.promote("old")
    new.restart()
    run_statements(
        new, "ALTER TABLE d.input MODIFY COMMENT 'new'", "INSERT INTO d.input VALUES (1, 1)"
    )
    wait_for_row_count(old, "d.t", 11)
    wait_for_rows(old, "SELECT comment FROM system.tables WHERE name = 'input'", [["new"]])
    with pytest.raises(ClickHouseError, match=r"table_is_written_by_another_member|READ_ONLY"):
        old.run_query("INSERT INTO d.input VALUES (2, 2)")


def test_agent_leaves_a_local_table_of_the_same_name_alone(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    run_statements(
        reader,
        "CREATE DATABASE d ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        "CREATE TABLE d.t ENGINE = Log AS SELECT 1 AS id",
    )
    create_table(writer, "d.t")
    wait_until(lambda: "its own table" in list_table_errors(reader).get("d.t", ""), "a conflict")
    writer.run_query("DROP DATABASE d SYNC")
    wait_for_result(lambda: reader.member.client.get_clickhouse_status().table_count, 0)
    assert reader.run_query("SELECT * FROM d.t") == [[1]]


def test_tables_whose_rows_are_outside_the_pool_are_not_shown(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    create_table(writer, "d.local", settings="storage_policy = 'default'")
    writer.run_query("CREATE TABLE d.memory ENGINE = Memory AS SELECT 1 AS id")
    create_table(writer, "d.pooled", settings="storage_policy = 'blobpool'")
    wait_for_row_count(reader, "d.pooled", 10)
    assert reader.run_query(LIST_TABLES) == [["pooled"]]
    assert list_table_errors(reader) == {}
    assert [table.name for table in reader.member.client.list_catalog()] == ["d.pooled"]


def test_agent_sends_credentials_and_retries_while_clickhouse_is_down(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_table(writer, "d.t")
    password = "p:ss w'rd"
    reader = fleet.create_server("reader", follow=["writer"])
    client = reader.require_credentials("agent", password)
    reader.member.environment["BLOBPOOL_CLICKHOUSE_USER"] = "agent"
    reader.restart_with_member()
    wait_until(lambda: "516" in reader.member.client.get_clickhouse_status().error, "a refusal")

    reader.member.environment["BLOBPOOL_CLICKHOUSE_PASSWORD"] = password
    reader.restart_with_member()
    wait_for_row_count(client, "d.t", 10)

    reader.kill()
    run_statements(
        writer, "ALTER TABLE d.t DROP PARTITION 0", "ALTER TABLE d.t RENAME COLUMN value TO amount"
    )
    create_table(writer, "d.u")
    collect_dead_blobs(writer.member)
    reader.restart()
    wait_for_summary(client, summarize_server(writer))
    assert password not in reader.member.read_log()


def test_query_outlasts_the_collection_of_its_dropped_table(fleet, tmp_path):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    row_count = 1_000_000
    create_table(writer, "d.t", row_count)
    expected_output = writer.run_query("SELECT sum(value) FROM d.t")[0][0]
    wait_for_row_count(reader, "d.t", row_count)

    # The query blocks in its first part until the test reads its output from the pipe.
    pipe_path = tmp_path / "pipe"
    os.mkfifo(pipe_path)
    query = (
        f"INSERT INTO FUNCTION file('{pipe_path}', TSV) SELECT value FROM d.t SETTINGS"
        " max_threads = 1, min_insert_block_size_rows = 1, min_insert_block_size_bytes = 1"
    )
    with ThreadPoolExecutor() as executor:
        result = executor.submit(reader.run_query, query)
        with pipe_path.open() as pipe:
            first_line = pipe.readline()
            run_statements(writer, "OPTIMIZE TABLE d.t PARTITION 3 FINAL", "DROP TABLE d.t SYNC")
            wait_for_rows(reader, LIST_TABLES, [])
            collect_dead_blobs(writer.member)
            collect_dead_blobs(writer.member)
            assert sum(map(int, [first_line, *pipe])) % 2**64 == expected_output
        result.result()
    wait_until(lambda: get_blob_bytes(fleet.cluster) < 100_000, "the table's blobs are freed")


def test_configuration_needs_a_mount_and_escapes_its_path(fleet):
    member = fleet.cluster.start_member("plain")
    result = fleet.cluster.run_cli("clickhouse-config", "--server", member.url, check=False)
    assert result.returncode != 0 and "--mount" in result.stderr

    server = fleet.create_server("writer", mount_name="a <b> & 'é'")
    server.restart_with_member()
    document = ElementTree.fromstring(server.member.client.get_clickhouse_config())
    assert document.tag == "clickhouse"
    create_table(server, "d.t")
    assert "d.t" in [table.name for table in server.member.client.list_tables()]


def test_agent_takes_its_credentials_from_the_configuration_file(fleet, tmp_path):
    path = tmp_path / "blobpool.toml"
    path.write_text('clickhouse-user = "agent"\nclickhouse_password = "secret"\n')
    server = fleet.create_server("reader", arguments=["--config", str(path)])
    server.require_credentials("agent", "secret")
    server.restart_with_member()
    wait_until(lambda: server.member.client.get_clickhouse_status().is_connected, "a connection")


@pytest.mark.fleet
@pytest.mark.usefixtures("start_fleet")
def test_demo_runs_its_tour():
    command = [ROOT_DIRECTORY / "scripts/python", "-m", "demo.clickhouse", "--exit"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert "The fleet is running" in output
