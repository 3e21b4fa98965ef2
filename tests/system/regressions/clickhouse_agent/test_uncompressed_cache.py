"""A read that an outage has failed leaves nothing in ClickHouse's uncompressed cache."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import BLOB_PREFIX, map_in_parallel, wait_until
from harness.native_client import NativeClient
from promotion_support import try_query

# The cache is used only by queries with use_uncompressed_cache = 1.
CACHE_CONFIGURATION = (
    "<clickhouse><uncompressed_cache_size>1073741824</uncompressed_cache_size></clickhouse>"
)


@pytest.mark.parametrize("uses_cache", [False, True])
def test_query_after_an_outage_returns_the_stored_values(fleet, uses_cache):
    writer = fleet.create_server("writer", arguments=["--cache-size", "0"])
    writer.write_configuration("uncompressed_cache", CACHE_CONFIGURATION)
    writer.restart_with_member()
    run_statements(
        writer,
        "CREATE TABLE default.t (id UInt64, value UInt64) ORDER BY id"
        " SETTINGS min_bytes_for_wide_part = 0",
        "INSERT INTO default.t SELECT number, cityHash64(number) FROM numbers(300000)",
    )
    query = f"SELECT sum(value) FROM default.t SETTINGS use_uncompressed_cache = {uses_cache:d}"
    expected_sum = writer.fetch_value(query)
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
        # Concurrent queries wait for one load of each block.
        results = map_in_parallel(lambda text: try_query(writer, text), [query] * 3)
        results += [try_query(writer, query)] if uses_cache else []
    writer.member.wait_until_live()
    wait_until(
        lambda: not find_error(writer, "SELECT sum(value) FROM default.t"), "the table is readable"
    )
    wait_for_rows(writer, query, [[expected_sum]])
    assert [result for result in results if isinstance(result, list)] == []


def test_failed_read_does_not_cancel_a_native_export_that_uses_the_cache(fleet):
    writer = fleet.create_server("writer")
    writer.write_configuration("uncompressed_cache", CACHE_CONFIGURATION)
    writer.restart_with_member()
    writer.run_query(
        "CREATE TABLE t ORDER BY () SETTINGS min_bytes_for_wide_part = 0"
        " AS SELECT cityHash64(number) AS value FROM numbers(900000)"
    )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    writer.run_query("SELECT * FROM mergeTreeIndex('default', 't', with_marks = true) FORMAT Null")
    query = "SELECT sum(value) FROM t SETTINGS use_uncompressed_cache = 1"
    with (
        NativeClient(writer, {"use_uncompressed_cache": 1}) as client,
        ThreadPoolExecutor() as pool,
    ):
        blocks = client.send_query(
            "SELECT repeat('x', 400) || toString(number) FROM numbers(100000)"
        )
        next(blocks)
        with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
            error = pool.submit(find_error, writer, query)
            wait_until(
                lambda: "clickhouse_queries_cancelled" in writer.member.read_log(),
                "the reader is cancelled",
            )
            assert sum(len(block.rows) for block in blocks) == 100_000
            assert "QUERY_WAS_CANCELLED" in error.result(timeout=120)
