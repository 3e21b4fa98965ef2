"""A ClickHouse that starts without its followed tables, or during their handover."""

import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from clickhouse_checks import run_statements, summarize_server, wait_for_rows, wait_for_summary
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import wait_until
from harness.clickhouse import ClickHouseError

CREDENTIALS = {"CLICKHOUSE_USER": "client", "CLICKHOUSE_PASSWORD": "secret"}
COUNT_PLACEHOLDERS = (
    "SELECT count() FROM system.tables WHERE startsWith(toString(uuid), 'b10b9001-0000-0000-')"
)


@contextmanager
def deny_agent_access(server):
    """Yields a client for a ClickHouse that is started in the block, and refuses the agent."""
    yield server.require_credentials(*CREDENTIALS.values())
    server.remove_credentials()


def create_shards(writer):
    create_tables(writer, "shard_1")
    run_statements(
        writer,
        "INSERT INTO d.shard_1 VALUES (1)",
        "CREATE TABLE d.shards (id UInt64) ENGINE = Merge('d', '^shard_')",
    )


def assert_not_loaded(client, *sources):
    for source in sources:
        with pytest.raises(ClickHouseError, match="not loaded yet"):
            client.run_query(f"SELECT id FROM {source} LIMIT 1")


def is_own_definition(path):
    """A handover removes `path`, or leaves a placeholder if the agent has yet to see the server."""
    try:
        return "not loaded yet" not in path.read_text()
    except FileNotFoundError:
        return False


def test_queries_fail_until_the_agent_has_attached_their_tables(fleet):
    writer, follower = fleet.start_servers({"writer": [], "follower": ["writer"]})
    create_shards(follower)
    create_tables(writer, "shard_2", "shard_3")
    run_statements(
        writer,
        "INSERT INTO d.shard_2 VALUES (2)",
        "CREATE DATABASE other",
        "CREATE TABLE other.alias ENGINE = Alias('d', 'shard_2')",
        "CREATE DICTIONARY default.ids (id UInt64) PRIMARY KEY id"
        " SOURCE(CLICKHOUSE(DB 'd' TABLE 'shard_2')) LAYOUT(FLAT()) LIFETIME(0)",
    )
    wait_for_rows(follower, "SELECT * FROM default.ids", [[2]])
    with deny_agent_access(follower) as client:
        follower.restart_with_member()
    assert_not_loaded(
        client, "d.shards", "merge('d', '_2')", "d.shard_2", "other.alias", "default.ids"
    )

    follower.member.kill()
    writer.run_query("DROP TABLE d.shard_3 SYNC")
    follower.member.environment |= {f"BLOBPOOL_{key}": value for key, value in CREDENTIALS.items()}
    follower.member.restart(keep_mount=True)
    wait_for_rows(client, COUNT_PLACEHOLDERS, [[0]])
    assert list_ids(client, "shards") == [1, 2]
    assert client.run_query("SELECT * FROM other.alias, default.ids") == [[2, 2]]


def test_server_starts_with_a_table_whose_ttl_uses_a_followed_dictionary(fleet):
    writer, follower = fleet.start_servers({"writer": [], "follower": ["writer"]})
    writer.run_query(
        "CREATE DICTIONARY default.retention (id UInt64, day_count UInt16) PRIMARY KEY id"
        " SOURCE(CLICKHOUSE(QUERY 'SELECT 1 AS id, 30 AS day_count')) LAYOUT(FLAT()) LIFETIME(0)"
    )
    query = "SELECT dictGet('default.retention', 'day_count', 1)"
    wait_for_rows(follower, query, [[30]])
    follower.run_query(
        "CREATE TABLE default.t (id UInt64, day Date) ENGINE = MergeTree ORDER BY id"
        " TTL day + dictGet('default.retention', 'day_count', id)"
        " SETTINGS allow_suspicious_ttl_expressions = 1"
    )
    follower.restart_with_member()
    wait_for_rows(follower, query, [[30]])
    follower.run_query("INSERT INTO default.t VALUES (1, today())")
    wait_for_rows(follower, COUNT_PLACEHOLDERS, [[0]])
    assert follower.fetch_value(query) == 30


def test_former_writer_starts_after_a_handover_and_is_promoted_again(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_shards(old)
    [definition_path] = old.mount_directory.glob(".clickhouse/store/*/*/shard_1.sql")
    old.kill()
    assert is_own_definition(definition_path)
    new.member.client.promote("old", table="d.shard_1")
    wait_until(lambda: not is_own_definition(definition_path), "the mount has applied the handover")
    with deny_agent_access(old) as client:
        old.restart()
    assert_not_loaded(client, "d.shards")

    old.member.client.promote("new", table="d.shard_1", failback=True)
    old.restart()
    wait_until(lambda: old.member.is_ready("write=d.shard_1"), "d.shard_1 is writable")
    old.run_query("INSERT INTO d.shard_1 VALUES (2)")
    assert list_ids(old, "shards") == [1, 2]


def test_handover_removes_no_file_that_a_starting_server_needs(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old)
    old.run_query(f"CREATE TABLE d.t {MERGE_TREE} SETTINGS non_replicated_deduplication_window = 9")
    run_statements(old, "INSERT INTO d.t VALUES (1)", "INSERT INTO d.t VALUES (2)")
    table_directory = old.fetch_value("SELECT data_paths[1] FROM system.tables WHERE name = 't'")
    [definition_path] = old.mount_directory.glob(".clickhouse/store/*/*/t.sql")
    entries = os.listdir(table_directory)
    old.kill()
    # This process makes the calls of a ClickHouse that starts.
    os.listdir(old.mount_directory / ".clickhouse/metadata")

    new.member.client.promote("old")
    new.run_query("OPTIMIZE TABLE d.t FINAL")
    create_tables(new, "later")
    wait_until(definition_path.with_stem("later").exists, "the mount has applied the merge")
    assert "not loaded yet" in definition_path.read_text()
    assert os.listdir(table_directory) == entries
    [log_path] = Path(table_directory).glob("deduplication_logs/*")
    with log_path.open("ab", buffering=0) as log, pytest.raises(OSError, match="Read-only"):
        log.write(b"record")
    old.restart()
    wait_for_summary(old, summarize_server(new))


def test_listing_of_another_program_adds_no_database(fleet):
    [writer] = fleet.start_servers({"writer": []})
    reader = fleet.create_server("reader", follow=["writer"])
    with deny_agent_access(reader):
        reader.restart_with_member()
    create_tables(writer, "t")
    writer.member.client.insert_part("marker", "part", {"file": b"content"})
    wait_until((reader.mount_directory / "marker").exists, "the mount has applied the CREATE")
    command = ["ls", reader.mount_directory / ".clickhouse/metadata"]
    assert "d.sql" not in subprocess.check_output(command, text=True).split()
