"""A statement whose commit an outage interrupts fails, and takes effect once afterwards."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from clickhouse_checks import (
    IN_DOUBT_PROBLEM,
    run_statements,
    summarize_server,
    wait_for_recovery,
    wait_for_rows,
    wait_for_summary,
)
from clickhouse_outages import (
    expect_failures,
    interrupt_commit,
    refuse_commits,
    start_servers_without_witness,
)
from harness import wait_until
from raw_api import list_problem_kinds

ENGINES = {
    "d.keys": "Set",
    "d.pairs": "Join(ALL, LEFT, id)",
    "d.truncated": "Join(ANY, LEFT, id)",
    "e.dropped": "Log",
}
LOCAL_ENGINE = "ENGINE = MergeTree ORDER BY id SETTINGS disk = 'default'"
DEFINITION_QUERY = "SELECT create_table_query FROM system.tables WHERE database = 'd' ORDER BY name"


@pytest.mark.fleet
@pytest.mark.parametrize("restarted_process", [None, "member", "clickhouse"])
def test_statement_that_cannot_be_refused_takes_effect_once(fleet, restarted_process):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(writer, "CREATE DATABASE d", "CREATE DATABASE e")
    for table, engine in ENGINES.items():
        run_statements(
            writer,
            f"CREATE TABLE {table} (id UInt64) ENGINE = {engine} SETTINGS disk = 'blobpool'",
            f"INSERT INTO {table} VALUES (1)",
        )
    with fleet.cluster.emulator.inject_fault("throttle", operations=["put"]):
        # The retries have no effect.
        for _ in range(2):
            expect_failures(
                writer,
                *["INSERT INTO d.keys VALUES (2)", "INSERT INTO d.pairs VALUES (2)"],
                *["TRUNCATE TABLE d.truncated", "DROP TABLE IF EXISTS e.dropped"],
            )
        wait_until(
            lambda: IN_DOUBT_PROBLEM in list_problem_kinds(writer.member), "a table is in doubt"
        )
        if restarted_process:
            (writer.member if restarted_process == "member" else writer).kill()
    if restarted_process == "member":
        writer.member.restart(keep_mount=True)
    elif restarted_process:
        writer.restart()
    query = (
        "SELECT (SELECT count() FROM numbers(9) WHERE number IN d.keys),"
        " (SELECT count() FROM d.pairs), (SELECT count() FROM d.truncated),"
        " (SELECT count() FROM system.tables WHERE database = 'e')"
    )
    wait_for_rows(writer, query, [[2, 2, 0, 0]])
    wait_for_recovery(writer)
    for table in ["d.keys", "d.pairs", "d.truncated"]:
        # The problems are sampled, so a member that has just started may not list any yet.
        wait_until(partial(writer.member.is_ready, f"write={table}"), f"{table} is writable")
        writer.run_query(f"INSERT INTO {table} VALUES (3)")
    for server in [writer, reader]:
        wait_for_rows(server, query, [[3, 3, 1, 0]])


@pytest.mark.fleet
@pytest.mark.parametrize(
    ("statement", "has_failover"),
    [
        ("CREATE TABLE IF NOT EXISTS d.c (id UInt8) ORDER BY id", False),
        ("ALTER TABLE d.a RENAME COLUMN IF EXISTS value TO renamed", False),
        ("ALTER TABLE d.a MODIFY SETTING merge_max_block_size = 100", False),
        ("RENAME TABLE IF EXISTS d.a TO d.c", False),
        ("CREATE OR REPLACE TABLE d.a (id UInt8) ORDER BY id", False),
        ("EXCHANGE TABLES d.a AND d.b", False),
        ("EXCHANGE TABLES d.a AND d.b", True),
    ],
)
def test_definition_in_doubt_is_shown_only_after_its_commit(fleet, statement, has_failover):
    writer, reader = start_servers_without_witness(
        fleet, {"writer": ["reader"], "reader": ["writer"]}
    )
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.a ORDER BY id AS SELECT 1 AS id, 2 AS value",
        "CREATE TABLE d.b ORDER BY id AS SELECT 3 AS id",
        "CREATE VIEW default.recovered AS SELECT 1",
    )
    definitions = writer.run_query(DEFINITION_QUERY)
    with refuse_commits(fleet, writer, probe_count=int("SETTING" not in statement)):
        for _ in range(2):
            expect_failures(writer, statement)
        assert writer.run_query(DEFINITION_QUERY) == definitions
        if has_failover:
            fleet.cluster.run_cli("promote", "--from", "writer", "--server", reader.member.url)
    if has_failover:
        wait_for_summary(writer, summarize_server(reader))
        reader.run_query("INSERT INTO d.a (id) VALUES (4)")
        wait_for_summary(writer, summarize_server(reader))
        return
    wait_for_recovery(writer)
    wait_for_rows(writer, "SHOW TABLES FROM d LIKE '%tmp_replace%'", [])
    for [table] in writer.run_query("SHOW TABLES FROM d"):
        writer.run_query(f"INSERT INTO d.{table} (id) VALUES (4)")
    summary = summarize_server(writer)
    wait_for_summary(reader, summary)
    writer.restart_with_member(empty_disk=True)
    assert summarize_server(writer) == summary


@pytest.mark.fleet
@pytest.mark.parametrize(
    ("statement", "expected_ids"),
    [
        ("RENAME TABLE a TO c", {"b": [[2]], "c": [[1]]}),
        ("EXCHANGE TABLES a AND b", {"a": [[2]], "b": [[1]]}),
        (f"CREATE TABLE c (id UInt8) {LOCAL_ENGINE}", {"a": [[1]], "b": [[2]], "c": []}),
    ],
    ids=["rename", "exchange", "create"],
)
def test_local_table_stays_attached_after_the_replay_of_its_statement(
    fleet, statement, expected_ids
):
    [writer] = fleet.start_servers({"writer": []})
    for name, row_id in [("a", 1), ("b", 2)]:
        writer.run_query(f"CREATE TABLE {name} {LOCAL_ENGINE} AS SELECT {row_id} AS id")
    with interrupt_commit(fleet, writer, statement) as reply:
        assert reply.exception()
    assert IN_DOUBT_PROBLEM in writer.member.read_log()
    # This fails until the agent has ended the replay.
    wait_for_rows(writer, f"RENAME TABLE {max(expected_ids)} TO temporary", [])
    writer.run_query(f"RENAME TABLE temporary TO {max(expected_ids)}")
    tables = [name for [name] in writer.run_query("SHOW TABLES LIKE '_'")]
    assert {name: writer.run_query(f"SELECT id FROM {name}") for name in tables} == expected_ids


@pytest.mark.fleet
def test_drop_fails_although_the_cleanup_after_a_failed_merge_waits_for_its_database(fleet):
    [writer] = fleet.start_servers({"writer": []})
    for table in ["merged", "dropped"]:
        writer.run_query(f"CREATE TABLE default.{table} ORDER BY id AS SELECT 1 AS id")
    with fleet.cluster.emulator.inject_fault("throttle", operations=["put"]):
        expect_failures(writer, "OPTIMIZE TABLE default.merged FINAL")
        expect_failures(writer, "DROP TABLE default.dropped")
    wait_for_rows(writer, "SHOW TABLES FROM default", [["merged"]])


@pytest.mark.fleet
def test_interrupted_insert_in_a_local_database_fails_without_an_effect(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE DATABASE d ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        "CREATE TABLE d.t ORDER BY id AS SELECT 1 AS id",
    )
    with refuse_commits(fleet, writer):
        expect_failures(writer, "INSERT INTO d.t VALUES (2)")
        assert writer.fetch_value("SELECT sum(id) FROM d.t") == 1
    wait_for_recovery(writer)
    writer.run_query("INSERT INTO d.t VALUES (4)")
    writer.restart_with_member()
    assert writer.fetch_value("SELECT sum(id) FROM d.t") == 5


@pytest.mark.fleet
def test_mutation_fails_although_failing_merges_keep_it_from_starting(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE TABLE default.t (id UInt8) ORDER BY id",
        "SYSTEM STOP MERGES default.t",
        *["INSERT INTO default.t VALUES (1), (2)"] * 12,
    )
    statement = "ALTER TABLE default.t DELETE WHERE id = 1 SETTINGS mutations_sync = 1"
    with ThreadPoolExecutor() as executor:
        failure = executor.submit(expect_failures, writer, statement)
        wait_for_rows(writer, "SELECT count() FROM system.mutations", [[1]])
        with fleet.cluster.emulator.inject_fault("throttle"):
            expect_failures(writer, "INSERT INTO default.t VALUES (3)")
            writer.run_query("SYSTEM START MERGES default.t")
            failure.result()
    wait_for_rows(writer, "SELECT sum(id) FROM default.t", [[24]])
