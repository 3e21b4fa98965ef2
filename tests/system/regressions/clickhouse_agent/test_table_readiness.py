"""One table does not take every reader out of the load balancer."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from agent_proxy import start_proxied_server
from clickhouse_checks import find_error, find_problem, run_statements, wait_for_rows
from clickhouse_tables import create_tables
from harness import wait_until
from harness.haproxy import HAPROXY, HAProxy

# Its planning outlasts the test.
BLOCKING_QUERY = (
    "SELECT count() FROM d.slow WHERE id >= (SELECT sum(sleepEachRow(0.1)) FROM numbers(10000))"
    " SETTINGS max_block_size = 1"
)
IS_BLOCKING_QUERY = "startsWith(query, 'SELECT count() FROM d.slow WHERE')"


def wait_until_ready(server, query):
    wait_until(lambda: server.member.is_ready(query), f"{server} passes /readyz?{query}")


def wait_for_stale_table(server):
    """Returns the message of the health problem."""
    return wait_until(lambda: find_problem(server, "clickhouse_table_stale"), "a stale table")


def test_slow_load_fails_only_the_checks_that_select_its_table(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "slow", "other")
    with start_proxied_server(fleet, ["writer"]) as proxy:
        reader = proxy.server
        wait_until_ready(reader, "read=d.slow")
        wait_until_ready(reader, "read")
        with proxy.intercept_statements("ATTACH TABLE", "delay"):
            writer.run_query("ALTER TABLE d.slow ADD COLUMN added UInt8")
            assert "`d`.`slow`" in wait_for_stale_table(reader)
            wait_until_ready(reader, "read")
            wait_until_ready(reader, "read=d.other")
            assert not reader.member.is_ready("read=d.slow")
            assert not reader.member.is_ready("read=d.*")
        wait_until_ready(reader, "read=d.*")
        assert reader.run_query("SELECT added FROM d.slow") == []


def test_new_reader_is_ready_for_a_table_before_it_has_loaded_the_others(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "slow", "other")
    writer.run_query("ALTER TABLE d.slow ADD COLUMN delayed_column UInt8")
    with start_proxied_server(fleet, ["writer"]) as proxy:
        reader = proxy.server
        with proxy.intercept_statements("delayed_column", "delay"):
            reader.restart_with_member()
            wait_until_ready(reader, "read=d.other")
            assert reader.run_query("SELECT id FROM d.other") == []
            wait_until(proxy.has_intercepted.is_set, "the agent loads d.slow")
            for query in ["read", "read&allow_stale_tables", "read=d.slow", "read=d.absent"]:
                assert not reader.member.is_ready(query), query
        wait_until_ready(reader, "read")
    wait_until_ready(writer, "read=d.slow")


def test_load_balancer_keeps_readers_whose_queries_delay_one_table(fleet, require_tool):
    require_tool(HAPROXY)
    [writer], readers = fleet.start_writers_and_readers(1, 2)
    create_tables(writer, "slow", "other")
    run_statements(writer, "INSERT INTO d.slow VALUES (1)", "INSERT INTO d.other VALUES (2)")
    with HAProxy(readers, "d.absent") as proxy, ThreadPoolExecutor() as executor:
        query_ids = []
        for reader in readers:
            wait_for_rows(reader, "SELECT id FROM d.slow, d.other AS other", [[1]])
            executor.submit(find_error, reader, BLOCKING_QUERY)
            listing = f"SELECT query_id FROM system.processes WHERE {IS_BLOCKING_QUERY}"
            listing += " AND read_rows > 0"
            query_ids += wait_until(lambda r=reader, q=listing: r.run_query(q), "the query runs")[0]
        try:
            writer.run_query("ALTER TABLE d.slow ADD COLUMN added UInt8")
            for reader, query_id in zip(readers, query_ids, strict=True):
                wait_until(lambda r=reader, q=query_id: q in wait_for_stale_table(r), "its report")
                wait_until(lambda r=reader: not r.member.is_ready("read"), "the reader is unready")
            wait_until(lambda: "Running on backup" in proxy.read_log(), "HAProxy notices")
            wait_for_rows(proxy.reader, "SELECT id FROM d.other", [[2]])
        finally:
            for reader in readers:
                reader.run_query(f"KILL QUERY WHERE {IS_BLOCKING_QUERY}")


@pytest.mark.parametrize("query", ["read=", "allow_stale_tables", "read&allow_stale_tables=x"])
def test_invalid_read_check_is_refused(member, query):
    assert urllib3.request("GET", f"{member.url}/readyz?{query}").status == 400
