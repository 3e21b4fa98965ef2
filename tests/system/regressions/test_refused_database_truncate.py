"""A refused TRUNCATE DATABASE leaves the tables of other databases writable."""

from clickhouse_checks import find_error, run_statements, wait_for_recovery, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables
from known_bugs import xfail_known_bug


def test_source_of_a_view_with_a_local_inner_table_accepts_inserts(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "t")
    wait_for_rows(reader, "SELECT count() FROM d.t", [[0]])
    create_tables(reader, "own")
    run_statements(
        reader,
        f"CREATE TABLE default.source {MERGE_TREE}",
        "CREATE MATERIALIZED VIEW d.view ENGINE = Memory AS SELECT id FROM default.source",
    )
    assert "Read-only file system" in (find_error(reader, "TRUNCATE DATABASE d") or "")
    wait_for_recovery(reader)
    error = find_error(reader, "INSERT INTO default.source VALUES (1)")
    # The result depends on the order in which ClickHouse drops the tables.
    with xfail_known_bug("refused_truncate_breaks_local_tables", is_race=True):
        assert error is None
