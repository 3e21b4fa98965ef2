"""A follower at `max_table_num_to_throw` applies the changes that need a reload."""

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until
from promotion_support import try_query

TABLES = ["d.t_0", "d.t_1", "d.t_2"]
LIMIT = f"<clickhouse><max_table_num_to_throw>{len(TABLES)}</max_table_num_to_throw></clickhouse>"


def test_follower_at_its_table_limit_applies_deletes(fleet):
    writer, reader = fleet.create_server("db1"), fleet.create_server("db2", follow=["db1"])
    for server in (writer, reader):
        server.write_configuration("limit", LIMIT)
        server.restart_with_member()
    writer.run_query("CREATE DATABASE d")
    for table in TABLES:
        writer.run_query(f"CREATE TABLE {table} ORDER BY id AS SELECT number AS id FROM numbers(2)")
        wait_for_rows(reader, f"SELECT count() FROM {table}", [[2]])
    run_statements(writer, *(f"DELETE FROM {table} WHERE id = 0" for table in TABLES))

    def has_deleted_rows():
        result = try_query(reader, "SELECT countIf(id = 0), sum(id) FROM merge('d', '^t_')")
        # A query may fail during the replacement, but must not omit a table.
        assert not isinstance(result, list) or result[0][1] == len(TABLES)
        return result == [[0, len(TABLES)]]

    wait_until(has_deleted_rows, "the follower has applied every DELETE")
    wait_until(lambda: reader.member.is_ready("read"), "the follower is ready")
