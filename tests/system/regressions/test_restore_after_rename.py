"""A restored source feeds its materialized view."""

from contextlib import nullcontext

import pytest

from clickhouse_checks import run_statements
from known_bugs import xfail_known_bug


@pytest.mark.parametrize("is_renamed", [False, True])
def test_insert_into_a_restored_source_reaches_its_view(fleet, is_renamed):
    [writer], _ = fleet.start_writers_and_readers(1, 0)
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.source (id UInt64) ENGINE = MergeTree ORDER BY id",
        "CREATE TABLE d.target AS d.source",
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
    )
    writer.member.client.create_snapshot("s")
    writer.run_query("RENAME TABLE d.source TO d.old" if is_renamed else "DROP TABLE d.source SYNC")
    writer.member.client.restore_snapshot("s")

    writer.run_query("INSERT INTO d.source VALUES (1)")

    rows = writer.run_query("SELECT id FROM d.target")
    with xfail_known_bug("restored_source_skips_view") if is_renamed else nullcontext():
        assert rows == [[1]]
