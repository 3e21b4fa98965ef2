"""Rows that another table forwards reach their target, also right after ClickHouse's start."""

from contextlib import nullcontext, suppress

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import wait_until
from harness.clickhouse import ClickHouseError
from known_bugs import xfail_known_bug

SOURCE_STATEMENTS = {
    "view": [
        "CREATE TABLE local.source (id UInt64) ENGINE = Null",
        "CREATE MATERIALIZED VIEW d.view TO d.t AS SELECT id FROM local.source",
    ],
    # With thresholds of 0, each INSERT writes to d.t before its reply.
    "buffer": ["CREATE TABLE local.source (id UInt64) ENGINE = Buffer(d, t, 1, 0, 0, 0, 0, 0, 0)"],
}
LOOKUPS = {
    "own_index": "INDEX i joinGet('d.pairs', 'value', id) TYPE minmax",
    "followed_default": "value UInt8 DEFAULT joinGet('default.pairs', 'value', id)",
    "followed_index": "INDEX i joinGet('default.pairs', 'value', id) TYPE minmax",
}


@pytest.mark.parametrize("source", SOURCE_STATEMENTS)
@pytest.mark.parametrize("lookup", LOOKUPS)
def test_forwarded_rows_reach_a_table_with_a_lookup_after_a_restart(fleet, source, lookup):
    other, writer = fleet.start_servers({"other": [], "writer": ["other"]})
    join = "(id UInt64, value UInt8) ENGINE = Join(ANY, LEFT, id) SETTINGS disk = 'blobpool'"
    other.run_query(f"CREATE TABLE default.pairs {join}")
    wait_for_rows(writer, "SELECT id FROM default.pairs", [])
    create_tables(writer)
    run_statements(
        writer,
        f"CREATE TABLE d.pairs {join}",
        f"CREATE TABLE d.t (id UInt64, {LOOKUPS[lookup]}) ORDER BY id",
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'default'",
        *SOURCE_STATEMENTS[source],
        "INSERT INTO local.source VALUES (0)",
    )
    writer.stop_with_member()
    writer.restart_with_member()
    acknowledged_ids = [0]
    for row_id in range(1, 10):
        with suppress(ClickHouseError):
            writer.run_query(f"INSERT INTO local.source VALUES ({row_id})")
            acknowledged_ids.append(row_id)
    wait_until(lambda: writer.member.is_ready("write=d.t"), "d.t is writable")
    wait_for_rows(writer, "INSERT INTO local.source VALUES (10)", [])
    row_ids = list_ids(writer, "t")
    known_bug = xfail_known_bug("masked_table_loses_forwarded_rows", is_race=True)
    with known_bug if lookup == "followed_index" else nullcontext():
        assert row_ids == [*acknowledged_ids, 10]
