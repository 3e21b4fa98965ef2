"""ClickHouse does not take a part whose marks it cannot read for an empty one."""

import re
import time
from contextlib import suppress

import pytest
import urllib3

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import BLOB_PREFIX
from harness.clickhouse import ClickHouseError
from pool_objects import read_object, write_object
from stub_server import run_stub_server

ROW_COUNT = 200_000
COUNT_ROWS = "SELECT count() FROM t"
TRANSIENT_ERROR = "Too many open files|QUERY_WAS_CANCELLED"

pytestmark = pytest.mark.parametrize("min_wide_size", [0, 10**9], ids=["wide", "compact"])


def format_create_table(min_wide_size):
    """Its marks are large, so they share no chunk with the part's other metadata."""
    return (
        "CREATE TABLE t ORDER BY id SETTINGS index_granularity = 1, compress_marks = 0,"
        f" min_bytes_for_wide_part = {min_wide_size}"
        f" AS SELECT rand64() AS id FROM numbers({ROW_COUNT})"
    )


def test_part_whose_marks_were_unavailable_is_not_attached_as_empty(fleet, min_wide_size):
    connections = urllib3.PoolManager(maxsize=32)

    def forward_statement_slowly(handler):
        """The agent then cannot react between two calls of ClickHouse, as on a loaded machine."""
        time.sleep(0.3)
        try:
            url = writer.url + handler.path
            reply = connections.request("POST", url, body=handler.read_body(), retries=False)
            handler.send_reply(reply.status, reply.data)
        except (urllib3.exceptions.HTTPError, ConnectionError):
            handler.close_connection = True

    with run_stub_server(forward_statement_slowly) as proxy_url:
        arguments = ["--clickhouse-url", proxy_url]
        writer = fleet.create_server("writer", has_agent=False, arguments=arguments)
        writer.restart_with_member()
        run_statements(
            writer,
            format_create_table(min_wide_size),
            "DETACH TABLE t PERMANENTLY",
        )
        writer.stop_with_member()
        writer.restart_with_member(empty_disk=True)
        with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
            assert re.search(TRANSIENT_ERROR, find_error(writer, "ATTACH TABLE t"))
        wait_for_rows(writer, "ATTACH TABLE IF NOT EXISTS t", [])
        assert writer.fetch_value(COUNT_ROWS) == ROW_COUNT


def test_part_whose_marks_are_damaged_survives_a_start(fleet, min_wide_size):
    cluster = fleet.cluster
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query(format_create_table(min_wide_size))
    [marks_path] = writer.mount_directory.glob(".clickhouse/store/*/*/all_*/*.mrk?")
    first_marks = marks_path.read_bytes()[:120]
    writer.stop_with_member()
    blobs = {key: read_object(cluster, key) for key in cluster.store.list_objects(BLOB_PREFIX)}
    [key] = [key for key, content in blobs.items() if first_marks in content]
    write_object(cluster, key, blobs[key].replace(first_marks, bytes(len(first_marks))))

    # The first start finds the damage.
    with suppress(RuntimeError):
        writer.restart_with_member(empty_disk=True)
    writer.restart()

    with pytest.raises(ClickHouseError, match="not loaded yet"):
        writer.run_query(COUNT_ROWS)
    write_object(cluster, key, blobs[key])
    wait_for_rows(writer, COUNT_ROWS, [[ROW_COUNT]])
