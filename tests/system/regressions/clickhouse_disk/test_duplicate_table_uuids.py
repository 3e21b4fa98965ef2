"""A second definition with a table's UUID does not take that table's parts."""

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows


@pytest.mark.parametrize("engine", ["MergeTree ORDER BY id", "Log SETTINGS disk = 'blobpool'"])
def test_detached_table_keeps_its_parts_after_an_attach_with_its_uuid(fleet, engine):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    definition = f"UUID '21111111-1111-4111-8111-111111111111' (id UInt64) ENGINE = {engine}"
    run_statements(
        writer, f"CREATE TABLE t {definition}", "INSERT INTO t VALUES (1)", "DETACH TABLE t SYNC"
    )
    error = find_error(writer, f"ATTACH TABLE other {definition}")
    assert "Operation not permitted" in (error or "")
    writer.restart()
    writer.run_query("INSERT INTO t VALUES (2)")
    wait_for_rows(reader, "SELECT sum(id) FROM t", [[3]])
    writer.stop_with_member()
    writer.restart_with_member()
    assert writer.fetch_value("SELECT sum(id) FROM t") == 3


def test_detached_table_is_attached_after_a_refused_attach_with_its_uuid(fleet):
    [writer] = fleet.start_servers({"writer": []})
    definition = "UUID '21111111-1111-4111-8111-111111111111' (id UInt64) ORDER BY id"
    run_statements(writer, f"CREATE TABLE t {definition}", "DETACH TABLE t SYNC")
    error = find_error(writer, f"ATTACH TABLE other {definition}")
    assert "Operation not permitted" in (error or "")
    run_statements(writer, "ATTACH TABLE t", "INSERT INTO t VALUES (1)")
    writer.restart_with_member()
    assert writer.run_query("SELECT id FROM t") == [[1]]
