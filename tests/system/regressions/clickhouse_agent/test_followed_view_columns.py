"""A materialized view has the same columns on its writer and on its followers."""

from clickhouse_checks import run_statements, wait_for_rows


def test_view_of_a_local_source_omits_the_other_columns_of_its_target(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(
        writer,
        "CREATE TABLE default.source (id UInt64) ENGINE = Memory",
        "CREATE TABLE default.target (label String DEFAULT 'x', id UInt64) ORDER BY id",
        "CREATE MATERIALIZED VIEW default.view TO default.target AS SELECT id FROM default.source",
        "INSERT INTO default.source VALUES (1)",
    )
    wait_for_rows(reader, "SELECT id FROM default.view", [[1]])
    query = "SELECT * FROM default.view"
    assert writer.run_query(query) == [[1]]
    assert reader.run_query(query) == [[1]]
