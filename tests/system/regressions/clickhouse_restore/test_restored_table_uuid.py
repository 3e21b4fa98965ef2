"""A followed table that is restored with the UUID of a renamed table does not affect that one."""

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import create_tables


def test_renamed_table_accepts_an_alter_after_a_restore_of_its_old_name(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})

    def run_on_spare(*arguments):
        fleet.cluster.run_cli(*arguments, "--server", spare.member.url)

    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    run_on_spare("snapshot", "create", "saved")
    writer.run_query("RENAME TABLE d.t TO d.renamed")
    create_tables(writer, "t")
    run_on_spare("promote", "--from", "writer", "--table", "d.t")
    run_on_spare("snapshot", "restore", "saved", "--table", "d.t")
    wait_for_rows(writer, "SELECT id FROM d.t", [[1]])
    error = find_error(writer, "ALTER TABLE d.renamed ADD COLUMN value UInt8")
    assert error is None
