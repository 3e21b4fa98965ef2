"""A restored or re-created source feeds its materialized view."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows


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
    assert rows == [[1]]


@pytest.mark.parametrize("is_promoted", [False, True])
def test_insert_into_a_recreated_source_reaches_its_view(fleet, is_promoted):
    writer, spare = fleet.start_servers({"writer": ["spare"], "spare": ["writer"]})
    create_source = "CREATE TABLE d.source (id UInt64) ENGINE = MergeTree ORDER BY id"
    run_statements(
        writer,
        "CREATE DATABASE d",
        create_source,
        "CREATE TABLE d.target AS d.source",
        "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source",
        "DROP TABLE d.source SYNC",
    )
    if is_promoted:
        wait_for_rows(spare, "SHOW TABLES FROM d", [["target"], ["view"]])
        spare.member.client.promote("writer")
        writer = spare

    run_statements(writer, create_source, "INSERT INTO d.source VALUES (1)")

    rows = writer.run_query("SELECT id FROM d.target")
    assert rows == [[1]]
