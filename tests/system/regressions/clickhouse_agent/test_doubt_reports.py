"""The status and the readiness check report a table in doubt as soon as its statement fails."""

from clickhouse_checks import IN_DOUBT_PROBLEM
from clickhouse_outages import expect_failures
from harness import wait_until
from raw_api import list_problem_kinds


def test_table_is_reported_in_doubt_when_its_statement_has_failed(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE TABLE t (id UInt64) ENGINE = Set SETTINGS disk = 'blobpool'")
    wait_until(lambda: writer.member.is_ready("write=default.t"), "the table is writable")
    with fleet.cluster.emulator.inject_fault("throttle", operations=["put"]):
        expect_failures(writer, "INSERT INTO t VALUES (1)")
        assert IN_DOUBT_PROBLEM in list_problem_kinds(writer.member)
        assert not writer.member.is_ready("write=default.t")
