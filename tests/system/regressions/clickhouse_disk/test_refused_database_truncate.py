"""A follower's TRUNCATE DATABASE leaves the tables of other databases writable."""

from clickhouse_checks import find_error, run_statements, wait_for_recovery, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables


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
    find_error(reader, "TRUNCATE DATABASE d")
    wait_for_recovery(reader)
    reader.run_query("INSERT INTO default.source VALUES (1)")
