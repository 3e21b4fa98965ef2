"""ATTACH TABLE fails with a transient error while the blobs of its parts are unavailable."""

import re

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import BLOB_PREFIX

TRANSIENT_ERROR = (
    "Resource temporarily unavailable|Connection timed out|Too many open files|QUERY_WAS_CANCELLED"
)


# With 8 parts, ClickHouse takes one for broken, and tries to rename it.
@pytest.mark.parametrize("part_count", [1, 8])
def test_attach_gets_a_transient_error_if_its_primary_index_is_unavailable(fleet, part_count):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        f"CREATE TABLE t PARTITION BY id % {part_count} ORDER BY id SETTINGS index_granularity = 1,"
        " primary_key_lazy_load = 0, min_bytes_for_wide_part = 0"
        " AS SELECT rand64() AS id FROM numbers(200000)",
        "DETACH TABLE t PERMANENTLY",
    )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
        error = find_error(writer, "ATTACH TABLE t")
    assert error
    wait_for_rows(writer, "ATTACH TABLE IF NOT EXISTS t", [])
    wait_for_rows(writer, "SELECT count() FROM t", [[200000]])
    assert re.search(TRANSIENT_ERROR, error)
