"""clickhouse-connect, @clickhouse/client and the native protocol, against a fleet."""

import contextlib
import itertools

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_clients import LIBRARIES, LibraryClient, NativeFailoverClient
from clickhouse_tables import repeat_in_background
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Server
from harness.haproxy import HAPROXY, HAProxy

STRUCTURE = (
    "(id UInt64, text String) ORDER BY id SETTINGS non_replicated_deduplication_window = 1000"
)
BATCH_SIZE = 3


@pytest.fixture(params=[*LIBRARIES, "native"])
def connect_client(request, require_tool):
    """A function that returns a client: of `url` for HTTP, and of `servers` for TCP."""
    if request.param in LIBRARIES:
        require_tool(LIBRARIES[request.param][0])
    with contextlib.ExitStack() as stack:

        def connect(url, servers):
            is_native = request.param == "native"
            client = (
                NativeFailoverClient(servers) if is_native else LibraryClient(request.param, url)
            )
            return stack.enter_context(contextlib.closing(client))

        yield connect


def make_rows(first_id, row_count):
    return [[row_id, f"é\t'{row_id}"] for row_id in range(first_id, first_id + row_count)]


def test_follower_returns_the_writers_rows_and_refuses_an_insert(fleet, connect_client):
    servers = fleet.start_servers({"writer": [], "reader": ["writer"]})
    writer, reader = (connect_client(server.url, [server]) for server in servers)
    servers[0].run_query(f"CREATE TABLE t {STRUCTURE}")
    # The reply exceeds ClickHouse's buffer, so it is streamed.
    rows = make_rows(0, 100_000)
    writer.insert_rows("t", rows)
    wait_for_rows(reader, "SELECT count() FROM t", [[len(rows)]])

    with pytest.raises(ClickHouseError, match=r"774|TABLE_IS_PERMANENTLY_READ_ONLY"):
        reader.insert_rows("t", make_rows(len(rows), 1))
    for client in (writer, reader):
        assert client.run_query("SELECT * FROM t ORDER BY id") == rows


def test_retried_inserts_take_effect_once_in_a_failover(fleet, connect_client, require_tool):
    require_tool(HAPROXY)
    # A loaded test machine can delay a process for longer than the default timeout.
    arguments = ["--takeover-timeout", "4s", "--failover-for"]
    old = fleet.create_server("old", arguments=[*arguments, "new"])
    new = fleet.create_server("new", arguments=[*arguments, "old"])
    map_in_parallel(Server.restart_with_member, [old, new])
    run_statements(
        old,
        f"CREATE TABLE t {STRUCTURE}",
        f"CREATE TABLE copy {STRUCTURE}",
        "CREATE MATERIALIZED VIEW to_copy TO copy AS SELECT * FROM t",
    )
    wait_for_rows(new, "SELECT * FROM to_copy", [])
    old.member.wait_for_successor()
    first_ids, acknowledged_rows, errors = itertools.count(0, BATCH_SIZE), [], []

    def try_insert(client, rows):
        try:
            client.insert_rows("t", rows, insert_deduplication_token=str(rows[0][0]))
        except ClickHouseError as error:
            errors.append(error)
            return False
        return True

    def insert_batch(client):
        rows = make_rows(next(first_ids), BATCH_SIZE)
        wait_until(lambda: try_insert(client, rows), "the insert succeeds")
        acknowledged_rows.extend(rows)

    def wait_for_inserts():
        expected_count = len(acknowledged_rows) + 5 * BATCH_SIZE
        wait_until(lambda: len(acknowledged_rows) >= expected_count, "inserts succeed")

    with HAProxy([old, new], "default.t") as proxy:
        client = connect_client(proxy.url, [old, new])
        with repeat_in_background(lambda: insert_batch(client)):
            wait_for_inserts()
            old.kill()
            old.member.kill()
            wait_for_inserts()
        assert new.member.is_ready("write=default.t")
        # The successor also has the deduplication log.
        assert try_insert(client, acknowledged_rows[:BATCH_SIZE]), errors[-1]
        old.restart_with_member()
        for table in ("t", "copy"):
            query = f"SELECT * FROM {table} ORDER BY id"
            assert client.run_query(query) == acknowledged_rows
            wait_for_rows(old, query, acknowledged_rows)
