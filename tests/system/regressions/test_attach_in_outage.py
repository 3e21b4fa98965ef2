"""ATTACH TABLE fails with a transient error while the blobs of its parts are unavailable."""

import re

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import BLOB_PREFIX
from known_bugs import xfail_known_bug


def test_attach_gets_a_transient_error_if_its_primary_index_is_unavailable(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE TABLE t ORDER BY id SETTINGS index_granularity = 1, primary_key_lazy_load = 0,"
        " min_bytes_for_wide_part = 0 AS SELECT rand64() AS id FROM numbers(200000)",
        "DETACH TABLE t PERMANENTLY",
    )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
        error = find_error(writer, "ATTACH TABLE t")
    assert error
    wait_for_rows(writer, "ATTACH TABLE IF NOT EXISTS t", [])
    wait_for_rows(writer, "SELECT count() FROM t", [[200000]])
    with xfail_known_bug("attach_gives_permanent_error_in_outage", is_race=True):
        assert re.search("Resource temporarily unavailable|QUERY_WAS_CANCELLED", error)
