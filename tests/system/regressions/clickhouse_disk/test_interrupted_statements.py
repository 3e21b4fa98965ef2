"""The writer shows and acknowledges only whole, committed statements."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_recovery, wait_for_rows
from clickhouse_outages import expect_failures, has_pending_commit, interrupt_commit
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import wait_until
from known_bugs import xfail_known_bug

# Exceeds the 10 s after which an outage has failed every statement that can fail.
REFUSAL_TIMEOUT = 12


@pytest.fixture
def writer(fleet):
    [server] = fleet.start_servers({"writer": []})
    create_tables(server)
    return server


def test_repeated_truncate_fails_until_the_first_is_durable(fleet, writer):
    writer.run_query("CREATE TABLE d.t (id UInt64) ENGINE = Log SETTINGS disk = 'blobpool'")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    with interrupt_commit(fleet, writer, "TRUNCATE TABLE d.t") as reply:
        assert reply.exception()
        expect_failures(writer, "TRUNCATE TABLE d.t")
    wait_for_rows(writer, "SELECT id FROM d.t", [])


def test_repeated_attach_partition_fails_until_the_first_is_durable(fleet, writer):
    create_tables(writer, "t")
    run_statements(writer, "INSERT INTO d.t VALUES (1)", "ALTER TABLE d.t DETACH PARTITION ()")
    statement = "ALTER TABLE d.t ATTACH PARTITION ()"
    with interrupt_commit(fleet, writer, statement) as reply:
        assert reply.exception()
        expect_failures(writer, statement)
    wait_for_rows(writer, "SELECT id FROM d.t", [[1]])


def test_restarted_server_waits_for_the_commits_of_the_previous_one(fleet, writer):
    writer.run_query(
        f"CREATE TABLE d.t {MERGE_TREE} SETTINGS non_replicated_deduplication_window = 9"
    )
    with ThreadPoolExecutor() as executor:
        with interrupt_commit(fleet, writer, "INSERT INTO d.t VALUES (1)") as reply:
            assert reply.exception()
            start = executor.submit(writer.restart)
            assert not wait([start], timeout=5).done
        start.result()
    assert list_ids(writer, "t") == [1]


@pytest.mark.parametrize(
    "statement",
    [
        "RENAME TABLE d.a TO d.old, d.b TO d.a, d.c TO d.b, d.old TO d.c",
        "RENAME TABLE d.a TO `o,l TO d`, IF EXISTS d.absent TO d.other, d.b TO d.a, d.c TO d.b,"
        " `o,l TO d` TO d.c SETTINGS lock_acquire_timeout = 99, max_threads = 1",
        "EXCHANGE TABLES d.a AND d.b, d.b AND d.c",
    ],
)
@pytest.mark.parametrize("committed_pair_count", [0, 1])
def test_outage_fails_a_rename_of_several_pairs_without_splitting_it(
    fleet, writer, statement, committed_pair_count
):
    for row_id, name in enumerate("abc"):
        writer.run_query(f"CREATE TABLE d.{name} {MERGE_TREE} AS SELECT {row_id}")
    with interrupt_commit(fleet, writer, statement, committed_pair_count) as reply:
        assert reply.exception(3 * REFUSAL_TIMEOUT)
    query = "SELECT (SELECT id FROM d.a), (SELECT id FROM d.b), (SELECT id FROM d.c)"
    wait_for_rows(writer, query, [[1, 2, 0]])
    wait_for_recovery(writer)
    writer.restart_with_member()
    assert writer.run_query(query) == [[1, 2, 0]]


def test_alter_with_replace_and_attach_partition_has_no_effect(writer):
    run_statements(
        writer,
        f"CREATE TABLE d.t {MERGE_TREE} PARTITION BY id % 2 AS SELECT number FROM numbers(2)",
        f"CREATE TABLE d.source {MERGE_TREE} PARTITION BY id % 2 AS SELECT id + 2 FROM d.t",
    )
    commands = ["REPLACE PARTITION 0 FROM d.source", "ATTACH PARTITION 1 FROM d.source"]
    for ordered_commands in (commands, commands[::-1]):
        error = find_error(writer, f"ALTER TABLE d.t {', '.join(ordered_commands)}")
        assert "not permitted" in (error or "")
        assert list_ids(writer, "t") == [0, 1]
    assert "send them as separate statements" in writer.member.read_log()
    writer.restart_with_member()
    assert list_ids(writer, "t") == [0, 1]
    run_statements(writer, *[f"ALTER TABLE d.t {command}" for command in commands])
    assert list_ids(writer, "t") == [1, 2, 3]


def test_refused_alter_keeps_the_effect_of_its_earlier_commands(fleet, writer):
    """A replacement from an empty partition copies no part, so the ATTACH is the first refusal."""
    [reader] = fleet.start_servers({"reader": [writer.name]})
    run_statements(
        writer,
        f"CREATE TABLE d.t {MERGE_TREE} PARTITION BY id AS SELECT arrayJoin([2, 3])",
        f"CREATE TABLE d.source {MERGE_TREE} PARTITION BY id AS SELECT 2",
    )
    error = find_error(
        writer,
        "ALTER TABLE d.t REPLACE PARTITION 3 FROM d.source, ATTACH PARTITION 2 FROM d.source"
        " SETTINGS allow_replace_partition_from_empty_source = 1",
    )
    assert "not permitted" in (error or "")
    assert list_ids(writer, "t") == [2]
    writer.run_query("ALTER TABLE d.t ATTACH PARTITION 2 FROM d.source")
    wait_for_rows(reader, "SELECT id FROM d.t", [[2], [2]])
    writer.restart_with_member()
    assert list_ids(writer, "t") == [2, 2]


def test_parallel_statements_replace_their_partitions(writer):
    create_tables(writer, "t", "u", "source")
    for row_id, table in enumerate(["t", "u", "source"]):
        writer.run_query(f"INSERT INTO d.{table} VALUES ({row_id})")
    replace = "ALTER TABLE d.{} REPLACE PARTITION tuple() FROM d.source"
    writer.run_query(f"{replace.format('t')} PARALLEL WITH {replace.format('u')}")
    writer.restart_with_member()
    assert [list_ids(writer, table) for table in ("t", "u")] == [[2], [2]]


def test_crash_inside_replace_partition_leaves_old_or_new_rows(fleet, writer):
    create_tables(writer, "t", "source")
    run_statements(writer, "INSERT INTO d.t VALUES (1)", "INSERT INTO d.source VALUES (2)")
    with interrupt_commit(fleet, writer, "ALTER TABLE d.t REPLACE PARTITION () FROM d.source"):
        writer.send_signal(signal.SIGSTOP)
        fleet.cluster.emulator.clear_faults()
        wait_until(lambda: not has_pending_commit(writer), "the commit has ended")
        writer.restart_with_member()
    assert list_ids(writer, "t") in ([1], [2])


def test_every_definition_change_gets_a_reply_in_an_outage(fleet, writer):
    for database in ["commented", "detached", "viewed", "dropped"]:
        run_statements(
            writer, f"CREATE DATABASE {database}", f"CREATE TABLE {database}.t {MERGE_TREE}"
        )
    writer.run_query(f"CREATE MATERIALIZED VIEW viewed.v {MERGE_TREE} AS SELECT id FROM viewed.t")
    statements = [
        "ALTER TABLE commented.t MODIFY COMMENT 'new'",
        "DETACH TABLE detached.t PERMANENTLY",
        "DROP VIEW viewed.v SYNC",
        "DROP DATABASE dropped",
    ]
    with ThreadPoolExecutor() as executor, fleet.cluster.emulator.inject_fault("throttle"):
        replies = [executor.submit(writer.run_query, statement) for statement in statements]
        pending_replies = wait(replies, 2 * REFUSAL_TIMEOUT).not_done
    with xfail_known_bug("ddl_waits_through_outage"):
        assert not pending_replies
