"""An INSERT that cannot run a materialized view of its table fails."""

import contextlib
import itertools

import pytest

from agent_proxy import TIMEOUT_SECONDS, start_proxied_server
from clickhouse_checks import (
    find_error,
    run_statements,
    wait_for_recovery,
    wait_for_rows,
)
from clickhouse_tables import MERGE_TREE, create_tables, list_ids, repeat_in_background
from harness import wait_until
from harness.clickhouse import ClickHouseError
from known_bugs import xfail_known_bug

LOCAL_CLUSTER = """<clickhouse><remote_servers><one><shard><replica>
  <host>127.0.0.1</host><port>{0}</port>
</replica></shard></one></remote_servers></clickhouse>"""
CREATE_LOCAL_DATABASE = "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'"
SOURCES = {
    "local": f"{MERGE_TREE} SETTINGS disk = 'default'",
    "alias": "ENGINE = Alias('d', 'events') SETTINGS allow_experimental_alias_table_engine = 1",
}


@contextlib.contextmanager
def insert_in_background(server):
    """Inserts into d.source before, in and after the block. Yields the acknowledged IDs."""
    row_ids, acknowledged_ids = itertools.count(1), set()

    def insert_row():
        row_id = next(row_ids)
        with contextlib.suppress(ClickHouseError):
            server.run_query(f"INSERT INTO d.source VALUES ({row_id})")
            acknowledged_ids.add(row_id)

    with repeat_in_background(insert_row, insert_row):
        wait_until(lambda: acknowledged_ids, "an INSERT succeeds")
        yield acknowledged_ids
        row_count = len(acknowledged_ids)
        wait_until(lambda: len(acknowledged_ids) > row_count + 10, "INSERTs succeed again")


def create_view_in_doubt(fleet, server):
    """Creates d.view on d.source, and lets an outage interrupt a commit of its inner table."""
    server.run_query(
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree PARTITION BY id = 0 ORDER BY id"
        " AS SELECT id FROM d.source"
    )
    # The statement's probe must succeed, and its commit must fail.
    for skip_count in [2, 4, 6] * 3:
        wait_for_recovery(server)
        server.run_query("INSERT INTO d.source VALUES (0)")
        with fleet.cluster.emulator.inject_fault(
            "throttle", operations=["conditional_put"], skip_count=skip_count
        ):
            find_error(server, "ALTER TABLE d.view DROP PARTITION 1")
        if "clickhouse_table_in_doubt" in server.member.read_log():
            return
    pytest.fail("no outage has put the inner table in doubt")


@pytest.mark.parametrize("source", SOURCES)
def test_no_insert_skips_a_view_that_is_being_restored(fleet, source):
    [server] = fleet.start_servers({"writer": []})
    create_tables(server, "events", "target")
    run_statements(
        server,
        f"CREATE TABLE d.source {SOURCES[source]}",
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
    )
    arguments = ("nightly", "--server", server.member.url)
    fleet.cluster.run_cli("snapshot", "create", *arguments)
    server.run_query("ALTER TABLE d.view MODIFY QUERY SELECT id FROM d.source WHERE 1")
    with insert_in_background(server) as acknowledged_ids:
        fleet.cluster.run_cli("snapshot", "restore", *arguments, "--table", "d.view")
    assert acknowledged_ids <= set(list_ids(server, "target"))


@pytest.mark.parametrize("source", SOURCES)
def test_no_insert_skips_a_view_whose_inner_table_is_reloaded(fleet, source):
    [server] = fleet.start_servers({"writer": []})
    create_tables(server, "events")
    server.run_query(f"CREATE TABLE d.source {SOURCES[source]}")
    create_view_in_doubt(fleet, server)
    with insert_in_background(server) as acknowledged_ids:
        wait_for_recovery(server)
    assert acknowledged_ids <= set(list_ids(server, "view"))


def test_distributed_table_accepts_inserts_only_on_the_writer_of_its_view(fleet):
    old, new = fleet.create_server("old"), fleet.create_server("new", follow=["old"])
    for server in (old, new):
        server.write_configuration("cluster", LOCAL_CLUSTER.format(server.tcp_port.number))
        server.restart_with_member()
        run_statements(server, CREATE_LOCAL_DATABASE, f"CREATE TABLE local.shard {MERGE_TREE}")
    run_statements(
        old,
        "CREATE DATABASE d",
        "CREATE TABLE d.source (id UInt64) ENGINE = Distributed(one, local, shard)",
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree ORDER BY id AS SELECT id FROM d.source",
        "INSERT INTO d.source VALUES (1)",
    )
    wait_for_rows(new, "SELECT id FROM d.view", [[1]])
    wait_for_rows(new, "EXISTS d.source", [[1]])
    with pytest.raises(ClickHouseError):
        new.run_query("INSERT INTO d.source VALUES (2)")

    new.member.client.promote("old")
    new.run_query("INSERT INTO d.source VALUES (3)")
    wait_for_rows(old, "SELECT id FROM d.view ORDER BY id", [[1], [3]])
    wait_for_rows(old, "EXISTS d.source", [[1]])
    with pytest.raises(ClickHouseError):
        old.run_query("INSERT INTO d.source VALUES (4)")
    assert [list_ids(server, "source") for server in (old, new)] == [[1], [3]]

    new.run_query("DROP VIEW d.view")
    wait_for_rows(old, "INSERT INTO d.source VALUES (5)", [])


def test_insert_during_a_reload_gets_only_transient_errors(fleet):
    with start_proxied_server(fleet, []) as proxy:
        server = proxy.server
        create_tables(server, "source")
        with proxy.intercept_statements("DROP CONSTRAINT", "delay"):
            create_view_in_doubt(fleet, server)
            assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
            error = find_error(server, "INSERT INTO d.source VALUES (1)")
        wait_for_recovery(server)
    with xfail_known_bug("reload_gives_permanent_errors"):
        assert error is None or "temporarily" in error or "retry" in error
