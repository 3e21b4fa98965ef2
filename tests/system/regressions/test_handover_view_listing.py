"""A handover waits for a running ClickHouse to list its materialized views, for a limited time."""

import pytest
import urllib3

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables
from harness import map_in_parallel
from harness.clickhouse_fleet import Server
from stub_server import run_stub_server

LISTING_COLUMN = b"encodeURLComponent(dependencies_table) FROM system.tables ARRAY JOIN"


@pytest.fixture
def servers(start_fleet):
    """Yields the cluster, a writer whose listing of views always fails, and its follower."""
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
        new = fleet.create_server("new", follow=["old"])
        map_in_parallel(Server.restart_with_member, [old, new])
        yield fleet.cluster, old, new


@pytest.mark.long
def test_promotion_succeeds_if_the_listing_always_fails(servers):
    cluster, old, new = servers
    create_tables(old, "t")
    wait_for_rows(new, "SELECT id FROM d.t", [])
    cluster.run_cli("promote", "--from", "old", "--server", new.member.url)
    new.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(old, "SELECT id FROM d.t", [[1]])
