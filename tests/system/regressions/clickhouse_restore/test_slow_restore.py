"""A committed restore whose tables load slowly succeeds, or has an unknown outcome."""

import pytest

from blobpool import BlobpoolError, OutcomeUnknownError
from clickhouse_checks import run_statements, wait_for_rows
from harness import BLOB_PREFIX


@pytest.mark.parametrize("is_throttled", [False, True])
def test_committed_restore_has_no_permanent_error(fleet, is_throttled):
    [writer], _ = fleet.start_writers_and_readers(1, 0)
    run_statements(
        writer,
        "CREATE TABLE t (id UInt64) ENGINE = MergeTree ORDER BY id",
        "INSERT INTO t VALUES (1)",
    )
    writer.member.client.create_snapshot("s")
    writer.run_query("DROP TABLE t SYNC")
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    if is_throttled:
        fleet.cluster.emulator.add_fault("throttle", key_prefix=BLOB_PREFIX, operations=["get"])

    error = None
    try:
        writer.member.make_client(retry_timeout=0).restore_snapshot("s")
    except BlobpoolError as raised_error:
        error = raised_error

    fleet.cluster.emulator.clear_faults()
    wait_for_rows(writer, "SELECT id FROM t", [[1]])
    assert error is None or isinstance(error, OutcomeUnknownError)
