"""Automatic failover, the readiness checks, and clients behind HAProxy."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import run_statements, wait_for_result, wait_for_rows
from clickhouse_tables import create_tables, list_ids, repeat_in_background
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Server
from harness.haproxy import HAPROXY, HAProxy

# A loaded test machine can delay a process for longer than the default.
TAKEOVER_TIMEOUT_SECONDS = 4


@pytest.fixture
def servers(fleet):
    """A writer of d.t, and the member that it has named as its successor."""
    arguments = ["--takeover-timeout", f"{TAKEOVER_TIMEOUT_SECONDS}s", "--failover-for"]
    old = fleet.create_server("old", arguments=[*arguments, "new"])
    new = fleet.create_server("new", arguments=[*arguments, "old"])
    map_in_parallel(Server.restart_with_member, [old, new])
    create_tables(old, "t", "copy")
    old.run_query("CREATE MATERIALIZED VIEW d.to_copy TO d.copy AS SELECT id FROM d.t")
    old.run_query("INSERT INTO d.t VALUES (0)")
    wait_for_rows(new, "SELECT id FROM d.to_copy", [[0]])
    old.member.wait_for_successor()
    return old, new


@pytest.fixture
def proxy(servers, require_tool):
    require_tool(HAPROXY)
    with HAProxy(servers, "d.t") as proxy:
        yield proxy


def wait_until_ready(server, query):
    wait_until(lambda: server.member.is_ready(query), f"{server} is ready for {query}")


@pytest.mark.parametrize("fault", ["pause_machine", "kill_machine", "kill_clickhouse"])
def test_inserts_through_haproxy_continue_on_the_successor(servers, proxy, fault):
    old, new = servers
    row_ids, acknowledged_ids = itertools.count(1), []

    def try_insert():
        row_id = next(row_ids)
        with contextlib.suppress(ClickHouseError):
            proxy.writer.run_query(f"INSERT INTO d.t VALUES ({row_id})")
            acknowledged_ids.append(row_id)

    def wait_for_inserts():
        expected_count = len(acknowledged_ids) + 5
        wait_until(lambda: len(acknowledged_ids) >= expected_count, "inserts succeed")

    with repeat_in_background(try_insert, try_insert):
        wait_for_inserts()
        for process in [old] if fault == "kill_clickhouse" else [old, old.member]:
            process.pause() if fault == "pause_machine" else process.kill()
        wait_for_inserts()
        assert new.member.is_ready("write=d.t")
        if fault == "pause_machine":
            old.member.resume()
            old.resume()
        else:
            old.restart() if fault == "kill_clickhouse" else old.restart_with_member()
        assert not old.member.is_ready("write=d.t")
        new.member.wait_for_successor()
        wait_for_inserts()

    assert [server.member.is_ready("write=d.t") for server in servers] == [False, True]
    for table in ("t", "copy"):
        stored_ids = list_ids(new, table)
        assert len(stored_ids) == len(set(stored_ids))
        assert set(acknowledged_ids) <= set(stored_ids)
        wait_for_result(lambda table=table: list_ids(old, table), stored_ids)


def test_no_query_through_haproxy_fails_when_a_reader_is_lost(servers, proxy):
    _, reader = servers
    results = []

    def run_query():
        results.append(proxy.reader.run_query("SELECT id FROM d.t", timeout=60))

    with repeat_in_background(*[run_query] * 4):
        wait_until(lambda: len(results) > 20, "queries succeed")
        reader.pause()
        reader.member.pause()
        expected_count = len(results) + 100
        wait_until(lambda: len(results) > expected_count, "further queries succeed")
    assert all(rows == [[0]] for rows in results)


@pytest.mark.parametrize("fault", ["outage", "kill_member", "terminate_member"])
def test_writer_keeps_its_tables(fleet, servers, proxy, fault):
    old, new = servers
    proxy.writer.run_query("INSERT INTO d.t VALUES (1)")
    if fault == "outage":
        with fleet.cluster.emulator.inject_fault("throttle", access_key=old.member.access_key):
            old.member.wait_for_state("lapsed")
            assert not old.member.is_ready("write=d.t")
            time.sleep(2 * TAKEOVER_TIMEOUT_SECONDS)
    else:
        if fault == "terminate_member":
            old.member.terminate()
            time.sleep(2 * TAKEOVER_TIMEOUT_SECONDS)
        old.member.kill()
        with ThreadPoolExecutor() as executor:
            wait_until(lambda: "Running on backup" in proxy.read_log(), "HAProxy notices")
            insert = executor.submit(proxy.writer.run_query, "INSERT INTO d.t VALUES (2)")
            old.member.restart(keep_mount=True)
            insert.result()
    old.member.wait_for_successor()
    assert "failover_started" not in new.member.read_log()
    assert not new.member.is_ready("write=d.t")
    wait_until_ready(old, "write=d.t")


def test_tables_that_cannot_move_do_not_prevent_the_failover_of_others(servers):
    old, new = servers
    create_tables(old, "tied")
    run_statements(
        old,
        "CREATE TABLE d.local (id UInt64) ENGINE = Memory",
        "CREATE MATERIALIZED VIEW d.to_local TO d.local AS SELECT id FROM d.tied",
    )
    old.member.kill()
    wait_until_ready(new, "write=d.t")
    assert not new.member.is_ready("write=d.tied")
    old.restart_with_member()
    old.run_query("INSERT INTO d.tied VALUES (1)")
    assert list_ids(old, "local") == [1]
    for name in ("local", "local", "further"):
        old.run_query(
            f"CREATE {'OR REPLACE' * (name == 'local')} TABLE d.{name} (id UInt8) ENGINE = Memory"
        )
        assert list_ids(old, name) == []
    run_statements(old, "INSERT INTO d.local VALUES (2)", "EXCHANGE TABLES d.further AND d.local")
    assert list_ids(old, "further") == [2]


def test_readiness_follows_the_state_of_clickhouse(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "t")
    wait_until_ready(writer, "write=d.t")
    wait_until_ready(reader, "read")
    assert not writer.member.is_ready("write=d.absent")
    assert not writer.member.is_ready("write=")
    assert not reader.member.is_ready("write=d.t")

    for statement in ["DETACH TABLE d.t PERMANENTLY", "DETACH TABLE d.t"]:
        writer.run_query(statement)
        wait_until(lambda: not writer.member.is_ready("write=d.t"), "the table is not writable")
        writer.run_query("ATTACH TABLE d.t")
        wait_until_ready(writer, "write=d.t")

    for server, query in [(writer, "write=d.t"), (reader, "read")]:
        server.kill()
        wait_for_result(lambda server=server, query=query: server.member.is_ready(query), False)
        server.restart()
        wait_until_ready(server, query)
        assert list_ids(server, "t") == []
