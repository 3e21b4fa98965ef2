"""A handover ends although ClickHouse refuses or delays one of the agent's statements."""

import threading
from contextlib import contextmanager, suppress

import pytest
import urllib3

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import create_tables
from harness import map_in_parallel, wait_until
from harness.clickhouse_fleet import Server
from stub_server import run_stub_server

# ClickHouse's reply at max_concurrent_queries.
REFUSAL = (
    b"Code: 202. DB::Exception: Too many simultaneous queries. (TOO_MANY_SIMULTANEOUS_QUERIES)"
)
RECOVERY_TIMEOUT_SECONDS = 30


@contextmanager
def start_proxied_pair(fleet, proxied_name, delay_statement=lambda _statement: None):
    """Yields a writer, its follower, and an event that makes a proxy refuse the next EXCHANGE.

    The proxy is between the member `proxied_name` and its ClickHouse. It calls `delay_statement`
    before it forwards a statement.
    """
    refuses_exchange = threading.Event()
    connections = urllib3.PoolManager(maxsize=32)
    servers = {}

    def forward_statement(handler):
        statement = handler.read_body()
        delay_statement(statement)
        if b"EXCHANGE TABLES `d`" in statement and refuses_exchange.is_set():
            refuses_exchange.clear()
            handler.send_reply(500, REFUSAL)
            return
        try:
            url = servers[proxied_name].url + handler.path
            reply = connections.request("POST", url, body=statement, retries=False)
            handler.send_reply(reply.status, reply.data)
        except (urllib3.exceptions.HTTPError, ConnectionError):
            handler.close_connection = True

    with run_stub_server(forward_statement) as proxy_url:
        options = {proxied_name: {"has_agent": False, "arguments": ["--clickhouse-url", proxy_url]}}
        for name, follow in {"old": [], "new": ["old"]}.items():
            servers[name] = fleet.create_server(name, follow=follow, **options.get(name, {}))
        map_in_parallel(Server.restart_with_member, list(servers.values()))
        create_tables(servers["old"], "t")
        servers["old"].run_query("INSERT INTO d.t VALUES (1)")
        wait_for_rows(servers["new"], "SELECT id FROM d.t", [[1]])
        yield servers["old"], servers["new"], refuses_exchange


def promote_server(fleet, server):
    fleet.cluster.run_cli(
        *("promote", "--from", "old", "--server", server.member.url, "--retry-timeout", "0"),
        check=False,
    )


def find_lasting_error(server, statement):
    """Repeats `statement` until it succeeds, and returns its error after the recovery timeout."""
    with suppress(TimeoutError):
        wait_until(
            lambda: not find_error(server, statement),
            "the statement succeeds",
            timeout=RECOVERY_TIMEOUT_SECONDS,
            interval=0.2,
        )
    return find_error(server, statement)


@pytest.mark.parametrize("is_refused", [False, True])
def test_promoted_table_becomes_writable_after_a_refused_exchange(fleet, is_refused):
    with start_proxied_pair(fleet, "new") as (_, new_writer, refuses_exchange):
        if is_refused:
            refuses_exchange.set()
        promote_server(fleet, new_writer)
        wait_until(lambda: not refuses_exchange.is_set(), "the proxy has refused an EXCHANGE")
        error = find_lasting_error(new_writer, "INSERT INTO d.t VALUES (2)")
    assert error is None


@pytest.mark.parametrize("is_refused", [False, True])
def test_former_writer_follows_its_table_after_a_refused_exchange(fleet, is_refused):
    with start_proxied_pair(fleet, "old") as (old_writer, new_writer, refuses_exchange):
        if is_refused:
            refuses_exchange.set()
        promote_server(fleet, new_writer)
        wait_until(lambda: not refuses_exchange.is_set(), "the proxy has refused an EXCHANGE")
        wait_for_rows(new_writer, "INSERT INTO d.t VALUES (2)", [])
        error = find_lasting_error(old_writer, "SELECT throwIf(max(id) != 2) FROM d.t")
    assert error is None


@pytest.mark.parametrize("is_slow", [False, True])
def test_former_writer_refuses_drop_partition_once_the_new_writer_has_inserted(fleet, is_slow):
    has_sent_drop, delays_probes = threading.Event(), threading.Event()

    def delay_demotion(statement):
        if b"MODIFY SETTING table_readonly" in statement:
            has_sent_drop.wait(timeout=2)
        if b"SELECT 1 SETTINGS" in statement and delays_probes.is_set():
            has_sent_drop.wait(timeout=4)

    with start_proxied_pair(fleet, "old", delay_demotion) as (old_writer, new_writer, _):
        old_writer.run_query("CREATE TABLE d.p (id UInt64) PARTITION BY id ORDER BY id")
        wait_until(lambda: old_writer.member.is_ready("write=d.p"), "the agent is connected")
        wait_for_rows(new_writer, "SELECT count() FROM d.p", [[0]])
        if is_slow:
            delays_probes.set()
            wait_until(lambda: not old_writer.member.is_ready("write=d.p"), "a probe is overdue")
        new_writer.member.client.promote("old")
        new_writer.run_query("INSERT INTO d.p VALUES (2)")
        error = find_error(old_writer, "ALTER TABLE d.p DROP PARTITION 2")
        has_sent_drop.set()
    assert "READ_ONLY" in (error or "")
