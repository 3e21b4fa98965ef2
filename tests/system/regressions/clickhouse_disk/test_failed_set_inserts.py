"""A Set or Join table shows no row of an INSERT that an outage has failed."""

import pytest

from clickhouse_outages import expect_failures
from known_bugs import xfail_known_bug
from promotion_support import try_query


@pytest.mark.parametrize(
    ("engine", "query"),
    [("Set", "SELECT 1 WHERE 1 IN t"), ("Join(ANY, LEFT, id)", "SELECT id FROM t")],
    ids=["set", "join"],
)
def test_rows_that_are_shown_in_an_outage_survive_a_crash(fleet, engine, query):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query(f"CREATE TABLE t (id UInt64) ENGINE = {engine} SETTINGS disk = 'blobpool'")
    with fleet.cluster.emulator.inject_fault("throttle"):
        expect_failures(writer, "INSERT INTO t VALUES (1)")
        result = try_query(writer, query)
        writer.member.kill()
    writer.restart_with_member(empty_disk=True)
    stored_rows = writer.run_query(query)
    with xfail_known_bug("set_shows_rows_of_failed_insert"):
        assert isinstance(result, str) or result == stored_rows
