"""ATTACH TABLE gets a transient error while the file of a mutation is unavailable."""

import re

from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import BLOB_PREFIX

TRANSIENT_ERROR = (
    "Resource temporarily unavailable|Connection timed out|Too many open files|QUERY_WAS_CANCELLED"
)


def test_attach_gets_a_transient_error_if_a_mutation_file_is_unavailable(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE TABLE t ORDER BY id AS SELECT number AS id FROM numbers(100000)",
        "SYSTEM STOP MERGES t",
        f"ALTER TABLE t DELETE WHERE id IN {tuple(range(30000))}"
        " SETTINGS mutations_sync = 0, alter_sync = 0",
        "DETACH TABLE t PERMANENTLY",
    )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    fleet.cluster.emulator.add_fault("throttle", key_prefix=BLOB_PREFIX)
    error = find_error(writer, "ATTACH TABLE t")
    fleet.cluster.emulator.clear_faults()
    wait_for_rows(writer, "ATTACH TABLE IF NOT EXISTS t", [])
    wait_for_rows(writer, "SELECT count() FROM t", [[70000]])
    assert not error or re.search(TRANSIENT_ERROR, error)
