"""The SQL endpoint routes each statement, and passes requests and replies on unchanged."""

import contextlib
import gzip
import http.client
import os
import subprocess
import zlib
from urllib.parse import urlencode

import pyarrow
import pytest
import urllib3

from clickhouse_checks import find_error
from clickhouse_clients import LIBRARIES, LibraryClient
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import wait_until
from harness.certificates import create_certificate
from harness.clickhouse import ClickHouseError
from sql_endpoint_support import (
    CONSISTENT,
    fetch_writers,
    get_error_class,
    post_request,
    start_endpoints,
    wait_until_readable,
)

WRITER_AND_READER = {"writer": [], "reader": ["--read-only"]}
RESTRICTED_USERS = """<clickhouse><users>
  <local><password/><profile>default</profile><networks><ip>127.0.0.1</ip></networks></local>
  <network><password/><profile>default</profile>
    <networks><ip>127.0.0.0/8</ip><ip>203.0.113.0/24</ip></networks></network>
  <anywhere><password>secret</password><profile>default</profile>
    <default_database>d</default_database></anywhere>
</users></clickhouse>"""


def add_users(server):
    server.write_configuration("restricted", RESTRICTED_USERS, "users.d")


def test_migration_runs_on_alternating_servers(fleet):
    servers = start_endpoints(
        fleet,
        {
            "a-reader": ["--read-only"],
            "a-spare": ["--failover-for", "first"],
            "first": [],
            "second": [],
        },
    )
    statements = [
        "CREATE DATABASE d",
        f"CREATE TABLE d.source {MERGE_TREE}",
        f"CREATE TABLE IF NOT EXISTS d.source {MERGE_TREE}",
        "CREATE TABLE d.target AS d.source",
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT 2 * id AS id FROM d.source",
        "-- A comment\r\ninsert into `d`.source VALUES (1), (2), (3)",
        "ALTER TABLE d.source ADD COLUMN text String DEFAULT 'x'",
        "DELETE FROM d.source WHERE id = 2",
        "RENAME TABLE d.source TO d.renamed",
        "DROP TABLE IF EXISTS d.absent",
        "DROP VIEW d.view",
    ]
    for index, statement in enumerate(statements):
        servers[index % len(servers)].endpoint.run_query(statement)
    for server in servers:
        run_query = server.endpoint.run_query
        assert run_query("SHOW TABLES FROM d") == [["renamed"], ["target"]]
        query = "SELECT * FROM d.renamed ORDER BY id"
        assert run_query(query, settings=CONSISTENT) == [[1, "x"], [3, "x"]]
        assert run_query("SELECT sum(id) FROM d.target", settings=CONSISTENT) == [[12]]
    assert fetch_writers(servers[0])["d.renamed"] == ["first"]
    servers[0].endpoint.run_query("DROP DATABASE d")
    assert servers[2].endpoint.run_query("EXISTS d.target") == [[0]]


def test_write_goes_to_its_tables_writer(fleet):
    first, second = start_endpoints(fleet, {"first": [], "second": []})
    create_tables(first, "a")
    create_tables(second, "b")
    second.endpoint.run_query("INSERT INTO a VALUES (1)", settings={"database": "d"})
    first.endpoint.run_query("INSERT INTO d.b SELECT id + 1 FROM d.a")
    assert (list_ids(first, "a"), list_ids(second, "b")) == ([1], [2])
    first.endpoint.run_query("CREATE MATERIALIZED VIEW d.v ORDER BY id AS SELECT id FROM d.b")
    assert fetch_writers(first)["d.v"] == ["second"]
    assert "several writers" in find_error(first.endpoint, "EXCHANGE TABLES d.a AND d.b")
    assert "several writers" in find_error(first.endpoint, "DROP DATABASE d")
    assert (list_ids(first, "a"), list_ids(second, "b")) == ([1], [2])


def test_consistent_read_sees_every_acknowledged_statement(start_fleet):
    writer, reader = start_endpoints(start_fleet(latency="s3"), WRITER_AND_READER)
    create_tables(writer, "t")
    query = "SELECT count() FROM d.t"
    for row_count in range(1, 21):
        # The endpoint sees neither statement.
        writer.run_query(f"INSERT INTO d.t VALUES ({row_count})")
        if row_count % 2:
            rows = reader.endpoint.run_query(query, settings=CONSISTENT)
        else:
            rows = reader.endpoint.run_query(f"{query} SETTINGS select_sequential_consistency = 1")
        assert rows == [[row_count]]
    writer.run_query("TRUNCATE d.t")
    assert reader.endpoint.run_query(query, settings=CONSISTENT) == [[0]]


def test_ordinary_query_finds_a_table_that_was_just_created(start_fleet):
    writer, reader = start_endpoints(start_fleet(latency="s3"), WRITER_AND_READER)
    for index in range(5):
        create_tables(writer, f"t{index}")
        assert list_ids(reader.endpoint, f"t{index}") == []


@pytest.mark.parametrize("library", LIBRARIES)
def test_client_library_inserts_through_a_reader(fleet, require_tool, library):
    require_tool(LIBRARIES[library][0])
    _, reader = start_endpoints(fleet, WRITER_AND_READER)
    reader.endpoint.run_query("CREATE TABLE t (id UInt64, text String) ORDER BY id")
    rows = [[row_id, f"é\t'{row_id}"] for row_id in range(100_000)]
    with contextlib.closing(LibraryClient(library, reader.endpoint.url)) as client:
        client.insert_rows("t", rows)
        query = "SELECT * FROM t ORDER BY id SETTINGS select_sequential_consistency = 1"
        assert client.run_query(query) == rows
        with pytest.raises(ClickHouseError, match="a session's state"):
            client.run_query("SET max_threads = 1")
        with pytest.raises(ClickHouseError, match="add SETTINGS disk = 'blobpool'"):
            client.run_query("CREATE TABLE history (step Int64) ENGINE = TinyLog")


def test_refusal_of_the_mount_gives_its_reason(fleet):
    first, second = start_endpoints(fleet, {"first": [], "second": []})
    create_tables(first, "a")
    create_tables(second, "b")
    reasons = {
        "CREATE TABLE d.`é history` (step Int64) ENGINE = TinyLog": "only on the local disk",
        "CREATE OR REPLACE TABLE d.a (step Int64) ENGINE = Log": "only on the local disk",
        "CREATE DATABASE e ENGINE = Memory": "use ENGINE = Atomic",
        "ALTER TABLE d.b MODIFY SETTING min_rows_for_full_part_storage = 1": "does not support",
        "CREATE MATERIALIZED VIEW d.v TO d.a AS SELECT id FROM d.b": "would never run",
    }
    for statement, reason in reasons.items():
        response = post_request(second, statement)
        assert reason in response.data.decode(), statement
        assert get_error_class(response) == "permanent", statement
    response = post_request(second, "CREATE TABLE d.`é history` (step Absent) ENGINE = TinyLog")
    assert b"blobpool:" not in response.data


@pytest.mark.parametrize("is_forwarded", [False, True], ids=["local", "forwarded"])
def test_disconnection_cancels_only_its_own_query(fleet, is_forwarded):
    writer, reader = start_endpoints(fleet, WRITER_AND_READER)
    create_tables(writer, "t")
    wait_until_readable(writer, reader)
    if is_forwarded:
        reader.kill()
    scan = "SELECT count() FROM system.numbers WHERE sleepEachRow(0.01) SETTINGS max_block_size = 1"
    statements = {"kept": scan, "write": f"INSERT INTO d.t {scan}", "abandoned": scan}
    servers = [writer] if is_forwarded else [writer, reader]

    def list_running_ids():
        query = f"SELECT query_id FROM system.processes WHERE query_id IN {list(statements)}"
        return {query_id for server in servers for [query_id] in server.run_query(query)}

    with contextlib.ExitStack() as stack:
        connections = {}
        for query_id, statement in statements.items():
            connection = http.client.HTTPConnection(reader.sql_port.address)
            connections[query_id] = stack.enter_context(contextlib.closing(connection))
            connection.request("POST", f"/?query_id={query_id}", statement)
        wait_until(lambda: list_running_ids() == set(statements), "the statements run")
        connections["write"].close()
        connections["abandoned"].close()
        wait_until(lambda: "abandoned" not in list_running_ids(), "the query is cancelled")
        assert list_running_ids() == {"kept", "write"}
    wait_until(lambda: list_running_ids() == {"write"}, "the other query is cancelled")


def test_large_compressed_and_chunked_bodies_are_routed(fleet):
    writer, reader = start_endpoints(fleet, WRITER_AND_READER)
    writer.run_query("CREATE TABLE t (text String) ORDER BY ()")
    data = os.urandom(4 << 20).hex("\n", 32).encode()
    body = b"INSERT INTO t FORMAT TSV\n" + data
    requests = [
        (body, {}),
        (iter([body[:9], body[9:]]), {}),
        (gzip.compress(body, 1), {"Content-Encoding": "gzip"}),
        (zlib.compress(body, 1), {"Content-Encoding": "deflate"}),
        *[
            (pyarrow.compress(body, codec, asbytes=True), {"Content-Encoding": codec})
            for codec in ["zstd", "lz4"]
        ],
    ]
    for content, headers in requests:
        response = post_request(reader, content, headers)
        assert response.status == 200, response.data
    brotli = {"Content-Encoding": "br"}
    response = post_request(reader, pyarrow.compress(body[:99], "brotli", asbytes=True), brotli)
    assert get_error_class(response) == "permanent"
    assert b"parameter `query`" in response.data
    content = pyarrow.compress(b"last", "brotli", asbytes=True)
    assert post_request(reader, content, brotli, query="INSERT INTO t FORMAT TSV").status == 200
    row_count = data.count(b"\n") + 1
    expected = [[len(requests) * row_count + 1, row_count + 1]]
    assert writer.run_query("SELECT count(), uniqExact(text) FROM t") == expected


def test_truncated_insert_and_failed_stream_are_not_successes(fleet):
    writer, reader = start_endpoints(fleet, WRITER_AND_READER)
    create_tables(writer, "t")
    connection = http.client.HTTPConnection(reader.sql_port.address)
    with contextlib.closing(connection):
        body = b"INSERT INTO d.t FORMAT TSV\n" + b"1\n" * 200_000
        connection.request("POST", "/", body, {"Content-Length": str(len(body) + 2)})
        connection.sock.shutdown(1)
        assert connection.getresponse().status != 200
    query = "SELECT throwIf(number = 5000000, 'late error') FROM system.numbers"
    assert "late error" in find_error(reader.endpoint, query)
    assert list_ids(writer, "t") == []


def test_credentials_and_query_id_pass_unchanged(fleet):
    writer, reader = start_endpoints(fleet, WRITER_AND_READER, add_users)
    create_tables(writer, "t")
    statement = "INSERT INTO t SELECT (currentUser(), queryID()) = ('anywhere', 'é id')"
    credentials = urllib3.make_headers(basic_auth="anywhere:secret")
    assert post_request(reader, statement, credentials, query_id="é id").status == 200
    for table in ["t", "d.t"]:
        response = post_request(reader, f"TRUNCATE {table}", user="anywhere", password="wrong")
        assert b"AUTHENTICATION_FAILED" in response.data
        assert get_error_class(response) == "permanent"
    assert list_ids(writer, "t") == [1]


def find_external_address():
    output = subprocess.check_output(["hostname", "-I"], text=True)
    addresses = [address for address in output.split() if "." in address]
    return addresses[0] if addresses else pytest.skip("the machine has only loopback addresses")


def test_remote_client_cannot_log_in_as_a_local_user(fleet):
    writer, reader = start_endpoints(fleet, WRITER_AND_READER, add_users)
    create_tables(writer, "t")
    remote = urllib3.PoolManager(source_address=(find_external_address(), 0), retries=False)

    def send_remotely(statement, credentials, **headers):
        headers |= urllib3.make_headers(basic_auth=credentials)
        return remote.request("POST", reader.endpoint.url, body=statement, headers=headers)

    for statement in ["SELECT 1", "INSERT INTO d.t VALUES (1)"]:
        assert post_request(reader, statement, user="local").status == 200
        assert send_remotely(statement, "anywhere:secret").status == 200
        for credentials in ["local:", "network:", "anywhere:wrong"]:
            response = send_remotely(statement, credentials, **{"X-Forwarded-For": "127.0.0.1"})
            assert b"AUTHENTICATION_FAILED" in response.data
    response = send_remotely("SELECT 1", "local:", **{"X-Blobpool-Ticket": "0" * 32})
    assert b"ticket" in response.data
    assert list_ids(writer, "t") == [1, 1]
    # After the first ones, these queries are forwarded with the reusable ticket.
    reader.kill()
    for _ in range(200):
        assert send_remotely("SELECT 1", "anywhere:secret").status == 200
        response = send_remotely("SELECT 1", "local:", **{"X-Forwarded-For": "127.0.0.1"})
        assert b"AUTHENTICATION_FAILED" in response.data


def test_tls_covers_clients_and_forwarded_statements(fleet, tmp_path):
    certificate, key = create_certificate(tmp_path / "tls")
    arguments = ["--tls-certificate", certificate, "--tls-key", key, "--peer-ca-file", certificate]
    writer, reader = start_endpoints(fleet, WRITER_AND_READER)
    create_tables(writer, "t")
    for member in [writer.member, reader.member]:
        assert member.terminate() == 0
        member.command = [*member.command, *arguments]
        member.restart(keep_mount=True, wait=False)
    wait_until(reader.sql_port.is_listening, "the reader's endpoint listens")
    url = f"https://{reader.sql_port.address}/?{urlencode(CONSISTENT)}"
    with urllib3.PoolManager(ca_certs=certificate, retries=False) as connections:
        body = b"INSERT INTO d.t FORMAT TSV\n" + b"1\n" * 1_000_000
        response = connections.request("POST", url, body=body)
        assert response.status == 200, response.data
        assert connections.request("POST", url, body="SELECT sum(id) FROM d.t").data == b"1000000\n"
    with pytest.raises(urllib3.exceptions.ProtocolError):
        post_request(reader, "SELECT 1")
