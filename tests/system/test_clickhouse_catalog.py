"""A pooled name has one writer, which the catalog records. A local table takes no name."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import blobpool
from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import map_in_parallel, wait_until
from harness.clickhouse_fleet import Server

CATALOG_KEY = "pool/pool/catalog"
TABLE_QUERY = "SELECT name FROM system.tables WHERE database IN ('d', 'other') ORDER BY name"
REFUSAL = "Read-only file system"


def get_writers(server):
    return {entry.name: entry.writers for entry in server.member.client.list_catalog()}


def count_affected_requests(emulator, fault_id):
    return emulator.request_admin("GET", f"faults/{fault_id}")["affected_count"]


def wait_until_readable(server):
    wait_until(lambda: server.member.is_ready("read"), f"{server} is ready for reads")


def test_one_of_two_concurrent_creates_succeeds(fleet):
    writers, [reader] = fleet.start_writers_and_readers(2, 1)
    for index in range(10):
        table = f"default.t{index}"

        def create_table(writer, table=table):
            return find_error(writer, f"CREATE TABLE IF NOT EXISTS {table} {MERGE_TREE}")

        errors = map_in_parallel(create_table, writers)
        assert errors.count(None) == 1, errors
        winner, loser = writers if errors[0] is None else reversed(writers)
        assert f"the writer of table={table} is member={winner.name}" in loser.member.read_log()
        assert loser.run_query(f"EXISTS TABLE {table}") == [[0]]
        assert get_writers(reader)[table] == [winner.name]
        winner.run_query(f"INSERT INTO {table} VALUES ({index})")
        wait_for_rows(reader, f"SELECT id FROM {table}", [[index]])
    wait_until_readable(reader)


@pytest.mark.parametrize(
    "statement",
    [
        f"CREATE TABLE d.t {MERGE_TREE}",
        f"CREATE OR REPLACE TABLE d.t {MERGE_TREE}",
        "CREATE VIEW d.t AS SELECT 1",
        "CREATE MATERIALIZED VIEW d.t ENGINE = MergeTree ORDER BY id AS SELECT id FROM d.own",
        "RENAME TABLE d.own TO d.t",
        "RENAME TABLE d.own TO d.unused, other.t TO d.t",
        "RENAME DATABASE other TO taken",
    ],
)
def test_statement_that_needs_another_writers_name_has_no_effect(fleet, statement):
    first, second = fleet.start_servers({"first": [], "second": []})
    create_tables(first, "t")
    run_statements(first, "CREATE DATABASE taken", f"CREATE TABLE taken.t {MERGE_TREE}")
    create_tables(second, "own")
    run_statements(second, "CREATE DATABASE other", f"CREATE TABLE other.t {MERGE_TREE}")
    assert REFUSAL in find_error(second, statement)
    assert "is member=first" in second.member.read_log()
    for _ in range(2):
        wait_for_rows(second, TABLE_QUERY, [["own"], ["t"]])
        run_statements(second, "INSERT INTO d.own VALUES (1)", "INSERT INTO other.t VALUES (1)")
        second.restart_with_member()
    assert get_writers(second)["d.t"] == ["first"]


@pytest.mark.parametrize("statement", ["DROP TABLE d.t SYNC", "RENAME TABLE d.t TO d.u"])
def test_name_is_free_once_its_table_has_left(fleet, statement):
    [first, second], [reader] = fleet.start_writers_and_readers(2, 1)
    create_tables(first, "t")
    run_statements(first, "INSERT INTO d.t VALUES (1)", statement)
    create_tables(second, "t")
    second.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(reader, "SELECT id FROM d.t", [[2]])
    assert REFUSAL in find_error(first, f"CREATE TABLE d.t {MERGE_TREE}")


def test_local_table_reserves_no_name(fleet):
    [first, second, third], [reader] = fleet.start_writers_and_readers(3, 1)
    for server in first, third:
        run_statements(server, "CREATE DATABASE d", "CREATE TABLE d.t (id UInt64) ENGINE = Memory")
    assert get_writers(reader) == {}
    create_tables(second, "t")
    second.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(reader, "SELECT id FROM d.t", [[2]])
    wait_until_readable(reader)

    run_statements(first, "RENAME DATABASE d TO other", "RENAME DATABASE other TO d")
    first.restart_with_member(empty_disk=True)
    first.run_query("INSERT INTO d.t VALUES (1)")
    assert list_ids(first, "t") == [1]
    assert REFUSAL in find_error(first, f"CREATE OR REPLACE TABLE d.t {MERGE_TREE}")
    with pytest.raises(blobpool.ConflictError, match=r"local table=d\.t"):
        first.member.client.promote(second.name)
    first.run_query("RENAME TABLE d.t TO d.renamed")
    assert first.member.client.promote(second.name).tables == ["d.t"]
    assert list_ids(first, "t") == [2]


def test_server_whose_local_table_hides_a_followed_one_is_not_ready(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    reader.run_query("CREATE TABLE default.t (id UInt64) ENGINE = Memory")
    run_statements(
        writer, f"CREATE TABLE default.t {MERGE_TREE}", "INSERT INTO default.t VALUES (2)"
    )
    client = reader.member.client
    wait_until(lambda: "default.t" in client.get_clickhouse_status().table_errors, "the conflict")
    assert not reader.member.is_ready("read")
    reader.run_query("DROP TABLE default.t SYNC")
    wait_for_rows(reader, "SELECT id FROM default.t", [[2]])
    wait_until_readable(reader)


def test_migration_on_a_reader_cannot_hide_the_writers_table(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    statement = f"CREATE TABLE default.t {MERGE_TREE}"
    run_statements(reader, statement, "INSERT INTO default.t VALUES (1)")
    assert REFUSAL in find_error(writer, statement)
    assert f"member={reader.name}" in writer.member.read_log()
    assert writer.run_query("EXISTS TABLE default.t") == [[0]]
    assert "UNKNOWN_TABLE" in find_error(writer, "INSERT INTO default.t VALUES (2)")
    assert get_writers(writer)["default.t"] == [reader.name]
    wait_until_readable(reader)
    assert reader.run_query("SELECT id FROM default.t") == [[1]]


def test_read_only_member_refuses_pooled_tables_and_databases(fleet):
    writer = fleet.create_server("writer")
    reader = fleet.create_server("reader", follow=["writer"], arguments=["--read-only"])
    map_in_parallel(Server.restart_with_member, [writer, reader])
    statements = [
        "CREATE DATABASE d",
        f"CREATE OR REPLACE TABLE default.replaced {MERGE_TREE}",
        f"CREATE TABLE default.t {MERGE_TREE}",
        "CREATE VIEW default.view AS SELECT 1",
    ]
    for statement in statements:
        refusal_count = reader.member.read_log().count("--read-only")
        assert REFUSAL in find_error(reader, statement)
        assert reader.member.read_log().count("--read-only") > refusal_count
    assert reader.member.client.list_tables() == []
    run_statements(reader, "CREATE TABLE default.cache (id UInt64) ENGINE = Memory")
    run_statements(writer, *statements, "INSERT INTO default.t VALUES (2)")
    wait_for_rows(reader, "SELECT id FROM default.t", [[2]])
    wait_until_readable(reader)
    with pytest.raises(blobpool.ConflictError, match="read-only"):
        reader.member.client.promote("writer")
    writer.run_query("INSERT INTO default.t VALUES (3)")


def test_only_a_new_pooled_name_needs_the_catalog(fleet):
    [server] = fleet.start_servers({"db1": []})
    create_tables(server, "t", "u")
    with fleet.cluster.emulator.inject_fault("error", key_prefix=CATALOG_KEY):
        run_statements(
            server,
            "INSERT INTO d.t VALUES (1)",
            "ALTER TABLE d.t ADD COLUMN note String",
            "EXCHANGE TABLES d.t AND d.u",
            "CREATE OR REPLACE TABLE d.cache (id UInt64) ENGINE = Memory",
        )
        for statement in f"CREATE TABLE d.new {MERGE_TREE}", "RENAME TABLE d.u TO d.new":
            assert "Resource temporarily unavailable" in find_error(server, statement)
    assert server.run_query(TABLE_QUERY) == [["cache"], ["t"], ["u"]]
    server.run_query("RENAME TABLE d.u TO d.new")
    assert list_ids(server, "new") == [1]


@pytest.mark.parametrize("fault", ["throttle", "stall_reply"], ids=["not_applied", "applied"])
def test_statement_succeeds_if_its_member_is_killed_during_its_claim(fleet, fault):
    [server] = fleet.start_servers({"db1": []})
    create_tables(server)
    emulator = fleet.cluster.emulator
    rule = {"operations": ["put"], "key_prefix": CATALOG_KEY}
    delay = {"delay_seconds": 60} if fault == "stall_reply" else {}
    with ThreadPoolExecutor() as executor:
        for statement in f"CREATE TABLE d.t {MERGE_TREE}", "RENAME TABLE d.t TO d.u":
            fault_id = emulator.add_fault(fault, **rule, **delay)
            result = executor.submit(server.run_query, statement)
            wait_until(partial(count_affected_requests, emulator, fault_id), "the claim is sent")
            server.member.kill()
            emulator.remove_fault(fault_id)
            server.member.restart(keep_mount=True)
            assert result.result() == []
    server.restart_with_member()
    assert server.run_query(TABLE_QUERY) == [["u"]]
    assert get_writers(server)["d.u"] == ["db1"]
