"""The parts of a mutation, and of an INSERT's views, share commits. Queries pass queued inserts."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from clickhouse_checks import count_detached_parts, run_statements
from clickhouse_outages import start_servers_without_witness
from harness import wait_until
from harness.clickhouse import summarize_table

PART_COUNT = 48
VIEW_COUNT = 10
CLIENT_COUNT = 16


def delay_commits(fleet):
    """The parts that ClickHouse completes during one commit then share the next, under any load."""
    return fleet.cluster.emulator.inject_fault(
        "stall", operations=["conditional_put"], delay_seconds=0.3
    )


def fetch_changes(writer, **parameters):
    return urllib3.request("GET", f"{writer.member.url}/v1/changes", fields=parameters).json()


def count_commits_since(writer, position):
    """Counts only those that change a ref, so a renewal or the collector adds none."""
    count = 0
    while (changes := fetch_changes(writer, after=position, timeout=0))["transactions"]:
        count, position = count + len(changes["transactions"]), changes["position"]
    return count


def count_commits(fleet, writer, statement):
    position = fetch_changes(writer)["position"]
    with delay_commits(fleet):
        writer.run_query(statement)
    return count_commits_since(writer, position)


def wait_for_equal_table(writer, reader, table):
    expected = summarize_table(writer, table)
    wait_until(lambda: reader.fetch_value(f"EXISTS TABLE {table}"), "the reader has the table")
    wait_until(lambda: summarize_table(reader, table) == expected, "the reader has equal rows")


@pytest.mark.parametrize(
    ("statement", "min_wide_part_size", "row_count"),
    [
        (f"DELETE FROM d.t WHERE id < {PART_COUNT}", 10**7, PART_COUNT),
        (f"DELETE FROM d.t WHERE id < {PART_COUNT}", 0, PART_COUNT),
        ("ALTER TABLE d.t DELETE WHERE id >= 0 SETTINGS mutations_sync = 1", 10**7, 0),
    ],
    ids=["compact", "wide", "emptied"],
)
def test_mutation_is_durable_after_few_commits(fleet, statement, min_wide_part_size, row_count):
    writer, reader = start_servers_without_witness(fleet, {"writer": [], "reader": ["writer"]})
    run_statements(
        writer,
        "CREATE DATABASE d",
        f"CREATE TABLE d.t (id UInt64) ORDER BY id PARTITION BY id % {PART_COUNT}"
        f" SETTINGS min_bytes_for_wide_part = {min_wide_part_size}",
        f"INSERT INTO d.t SELECT number FROM numbers({2 * PART_COUNT})",
    )
    assert 0 < count_commits(fleet, writer, statement) < PART_COUNT * 2 / 3
    writer.restart_with_member(empty_disk=True)
    assert writer.fetch_value("SELECT count() FROM d.t") == row_count
    assert count_detached_parts(writer) == 0
    # ClickHouse would now repeat the mutation of any part that the pool had lost.
    assert writer.run_query("SELECT name FROM system.events WHERE name LIKE 'MutationTotal%'") == []
    wait_for_equal_table(writer, reader, "d.t")


@pytest.mark.parametrize(
    "settings",
    [
        "min_bytes_for_wide_part = 10000000",
        "min_bytes_for_wide_part = 0",
        "min_bytes_for_wide_part = 0, always_use_copy_instead_of_hardlinks = 1",
    ],
    ids=["compact", "wide", "copied"],
)
def test_no_mutation_changes_its_result_after_the_early_commit(fleet, settings):
    [writer] = fleet.start_servers({"writer": []})
    # columns.txt and columns_substreams.txt then take several writes.
    columns = ", ".join(f"column_with_a_long_name_{index} UInt8" for index in range(150))
    run_statements(
        writer,
        "CREATE DATABASE d",
        f"CREATE TABLE d.t (id UInt64, a UInt32, b String, day Date, {columns}) ORDER BY id"
        f" SETTINGS lightweight_mutation_projection_mode = 'rebuild', {settings}",
        "INSERT INTO d.t (id, a, b, day) SELECT number, 1, 'b', today() FROM numbers(100)",
    )
    for command in [
        "UPDATE a = 2 WHERE id < 5",
        "DELETE WHERE id = 1",
        "UPDATE _row_exists = 0 WHERE id = 2",
        "APPLY DELETED MASK",
        "ADD INDEX i a TYPE minmax, MATERIALIZE INDEX i",
        "ADD PROJECTION p (SELECT id, a ORDER BY a), MATERIALIZE PROJECTION p",
        "UPDATE a = 3 WHERE id < 9",
        "UPDATE b = 'c' WHERE id < 9",
        "DROP PROJECTION p",
        "DROP INDEX i",
        "ADD COLUMN c UInt64 DEFAULT id, MATERIALIZE COLUMN c",
        "MODIFY COLUMN a UInt64",
        "RENAME COLUMN a TO e",
        "CLEAR COLUMN c",
        "DROP COLUMN c",
        "MODIFY TTL day + INTERVAL 1 YEAR",
        "MODIFY COLUMN b String TTL day - INTERVAL 1 YEAR",
        "REWRITE PARTS",
    ]:
        writer.run_query(f"ALTER TABLE d.t {command} SETTINGS mutations_sync = 1")
    assert "mount_early_commit_reverted" not in writer.member.read_log()
    expected = summarize_table(writer, "d.t")
    writer.restart_with_member(empty_disk=True)
    assert summarize_table(writer, "d.t") == expected
    assert writer.fetch_value("CHECK TABLE d.t SETTINGS check_query_single_value_result = 1") == 1


def test_parts_of_materialized_views_share_commits(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(writer, "CREATE DATABASE d", "CREATE TABLE d.t (id UInt64) ORDER BY id")
    for index in range(VIEW_COUNT):
        writer.run_query(
            f"CREATE MATERIALIZED VIEW d.v{index} ENGINE = MergeTree ORDER BY id"
            " AS SELECT id FROM d.t"
        )
    # The default is the number of cores.
    statement = f"INSERT INTO d.t SETTINGS max_threads = {VIEW_COUNT} VALUES (1)"
    assert 0 < count_commits(fleet, writer, statement) < VIEW_COUNT
    writer.restart_with_member(empty_disk=True)
    assert writer.fetch_value("SELECT count() FROM merge('d', '^[tv]')") == VIEW_COUNT + 1


def test_query_passes_the_queued_deduplicated_inserts(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64) ORDER BY id"
        " SETTINGS non_replicated_deduplication_window = 100",
        "SYSTEM STOP MERGES d.t",
    )
    statements = [f"INSERT INTO d.t VALUES ({index})" for index in range(CLIENT_COUNT)]
    position = fetch_changes(writer)["position"]
    with delay_commits(fleet), ThreadPoolExecutor(CLIENT_COUNT) as executor:
        inserts = [executor.submit(writer.run_query, statement) for statement in statements]
        wait_until(lambda: any(insert.done() for insert in inserts), "an insert has ended")
        assert writer.fetch_value("SELECT count() FROM d.t") < CLIENT_COUNT
        for insert in inserts:
            insert.result()
    assert CLIENT_COUNT <= count_commits_since(writer, position) < 1.5 * CLIENT_COUNT
    writer.restart_with_member(empty_disk=True)
    run_statements(writer, *statements)
    assert writer.fetch_value("SELECT count() FROM d.t") == CLIENT_COUNT
