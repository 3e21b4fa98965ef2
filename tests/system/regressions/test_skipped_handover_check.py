"""A promotion keeps the source of a local view, even if ClickHouse cannot list its views."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import urllib3

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import create_tables
from known_bugs import xfail_known_bug
from stub_server import run_stub_server

LISTING_COLUMN = b"encodeURLComponent(dependencies_table) FROM system.tables ARRAY JOIN"
QUERY_LIMIT = 16
SETTING = "max_concurrent_queries_for_all_users"
PROFILE = (
    f"<clickhouse><profiles><default><{SETTING}>{QUERY_LIMIT}</{SETTING}>"
    "</default></profiles></clickhouse>"
)
# The test's queries are exempt from the limit, so that no statement of the agent displaces them.
NO_LIMIT = f"SETTINGS {SETTING} = 0"
ENDLESS_QUERY = f"SELECT sum(sleep(0.2)) FROM system.numbers {NO_LIMIT}, max_block_size = 1"
IS_ENDLESS_QUERY = "startsWith(query, 'SELECT sum(sleep')"


@contextmanager
def reach_query_limit(server):
    with ThreadPoolExecutor(QUERY_LIMIT) as executor:
        for _ in range(QUERY_LIMIT):
            executor.submit(find_error, server, ENDLESS_QUERY)
        try:
            count_query = f"SELECT count() FROM system.processes WHERE {IS_ENDLESS_QUERY}"
            wait_for_rows(server, f"{count_query} {NO_LIMIT}", [[QUERY_LIMIT]])
            yield
        finally:
            server.run_query(f"KILL QUERY WHERE {IS_ENDLESS_QUERY} {NO_LIMIT}")


def start_follower_of_view_source(fleet, old):
    """Starts `old` with a local view on d.source, and returns its follower."""
    old.restart_with_member()
    [new] = fleet.start_servers({"new": ["old"]})
    create_tables(old, "source")
    run_statements(
        old,
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'default'",
        "CREATE MATERIALIZED VIEW local.view ENGINE = Memory AS SELECT id FROM d.source",
    )
    wait_for_rows(new, "SELECT id FROM d.source", [])
    return new


def assert_promotion_keeps_source(cluster, new):
    cluster.run_cli("promote", "--from", "old", "--server", new.member.url, check=False)
    error = find_error(new, "INSERT INTO d.source VALUES (1)")
    with xfail_known_bug("skipped_handover_check_omits_local_view"):
        assert error, "server=new has acknowledged a row that local.view cannot get"


def test_source_of_a_local_view_stays_at_the_query_limit(start_fleet):
    fleet = start_fleet(lease_ttl="60s", gc_grace="10m")
    old = fleet.create_server("old")
    old.write_configuration("query_limit", PROFILE, "users.d")
    new = start_follower_of_view_source(fleet, old)
    with reach_query_limit(old):
        assert_promotion_keeps_source(fleet.cluster, new)


@pytest.mark.long
def test_source_of_a_local_view_stays_if_the_listing_always_fails(start_fleet):
    fleet = start_fleet(lease_ttl="60s", gc_grace="10m")
    connections = urllib3.PoolManager(maxsize=32)

    def forward_statement(handler):
        statement = handler.read_body()
        if LISTING_COLUMN in statement:
            handler.close_connection = True
            return
        try:
            reply = connections.request(
                "POST", old.url + handler.path, body=statement, retries=False
            )
            handler.send_reply(reply.status, reply.data)
        except (urllib3.exceptions.HTTPError, ConnectionError):
            handler.close_connection = True

    with run_stub_server(forward_statement) as proxy_url:
        old = fleet.create_server("old", has_agent=False, arguments=["--clickhouse-url", proxy_url])
        new = start_follower_of_view_source(fleet, old)
        assert_promotion_keeps_source(fleet.cluster, new)
