"""The member works with clickhouse-server. A proxy imitates where the embedded build differs."""

import configparser
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import urllib3

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import create_tables
from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import ClickHouseClient
from harness.process import ROOT_DIRECTORY
from stub_server import run_stub_server


@contextmanager
def start_proxied_writer(fleet, replacements):
    """Yields a server. A proxy applies the dictionary `replacements` to its member's statements."""
    connections = urllib3.PoolManager(maxsize=32)

    def forward_statement(handler):
        statement = handler.read_body().decode()
        for text, replacement in replacements.items():
            statement = statement.replace(text, replacement)
        try:
            url = writer.url + handler.path
            reply = connections.request("POST", url, body=statement.encode(), retries=False)
            headers = {name: value for name, value in reply.headers.items() if "Exception" in name}
            handler.send_reply(reply.status, reply.data, headers)
        except (urllib3.exceptions.HTTPError, ConnectionError):
            handler.close_connection = True

    with run_stub_server(forward_statement) as proxy_url:
        arguments = ["--clickhouse-url", proxy_url, "--cache-size", "0"]
        writer = fleet.create_server("writer", has_agent=False, arguments=arguments)
        writer.restart_with_member()
        yield writer


def test_asynchronous_insert_does_not_block_the_mutation_after_a_failed_one(fleet):
    replacements = {
        "system.processes WHERE query_kind NOT IN": (
            "(SELECT query_kind, thread_ids FROM system.processes"
            " UNION ALL SELECT 'AsyncInsertFlush', []) WHERE query_kind NOT IN"
        ),
        # A failed statement has not registered its mutation.
        "WHERE mutation_id =": "WHERE 0 AND mutation_id =",
    }
    with start_proxied_writer(fleet, replacements) as writer:
        create_tables(writer, "t")
        run_statements(
            writer,
            "INSERT INTO d.t VALUES (1), (2), (3)",
            "SYSTEM STOP MERGES d.t",
            "ALTER TABLE d.t DELETE WHERE id = 1 SETTINGS mutations_sync = 0",
        )
        # The next statement of the same thread would show that the first one has ended.
        run_statements(
            ClickHouseClient(writer.url),
            "ALTER TABLE d.t DELETE WHERE id = 2 SETTINGS mutations_sync = 0",
            "SYSTEM START MERGES d.t",
        )
        wait_for_rows(writer, "SELECT id FROM d.t", [[3]])


def test_outage_fails_a_cache_user_although_the_server_refuses_to_drop_the_cache(fleet):
    replacements = {
        "SYSTEM DROP UNCOMPRESSED CACHE": "SELECT throwIf(1)",
        "chdb()": "absentFunction()",
    }
    with start_proxied_writer(fleet, replacements) as writer:
        run_statements(
            writer,
            "CREATE TABLE default.t (id UInt64, value UInt64) ORDER BY id",
            "INSERT INTO default.t SELECT number, cityHash64(number) FROM numbers(1000000)",
        )
        writer.stop_with_member()
        writer.restart_with_member(empty_disk=True)
        assert writer.fetch_value("SELECT count() FROM default.t") == 1000000
        query = "SELECT sum(value) FROM default.t SETTINGS use_uncompressed_cache = 1"
        with (
            ThreadPoolExecutor() as executor,
            fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX),
        ):
            error = executor.submit(find_error, writer, query)
            wait_until(error.done, "the query has ended")
        assert error.result()


@pytest.mark.parametrize(("version", "is_reported"), [("26.7.9.1", False), ("26.10.1.1", True)])
def test_untested_version_is_accepted_and_reported(fleet, version, is_reported):
    with start_proxied_writer(fleet, {"version()": f"'{version}'"}) as writer:
        wait_until(lambda: "clickhouse_connected" in writer.member.read_log(), "the agent connects")
        assert ("clickhouse_version_untested" in writer.member.read_log()) == is_reported


def test_drop_in_overrides_the_restart_delay_of_the_server():
    unit = configparser.ConfigParser()
    unit.read(ROOT_DIRECTORY / "packaging/clickhouse-blobpool.conf")
    assert int(unit["Service"]["RestartSec"].removesuffix("s")) <= 5
