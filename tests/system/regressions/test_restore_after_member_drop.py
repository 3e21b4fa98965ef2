"""A restore selects the current table's refs, and not those of a dropped member's table."""

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables, list_ids
from known_bugs import xfail_known_bug


def test_restore_returns_a_part_that_a_dropped_member_had_too(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})

    def run_on_spare(*arguments):
        fleet.cluster.run_cli(*arguments, "--server", spare.member.url)

    def create_table_with_row():
        create_tables(writer, "t")
        writer.run_query("INSERT INTO d.t VALUES (1)")

    create_table_with_row()
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    writer.stop_with_member()
    run_on_spare("member", "drop", "writer")
    writer.restart_with_member(empty_disk=True)
    create_table_with_row()
    writer.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(spare, "SELECT id FROM d.t ORDER BY id", [[1], [2]])
    run_on_spare("promote", "--from", "writer")
    run_on_spare("snapshot", "create", "saved")
    spare.run_query("TRUNCATE TABLE d.t")
    run_on_spare("snapshot", "restore", "saved", "--table", "d.t")
    with xfail_known_bug("restore_selects_ref_of_dropped_member"):
        assert list_ids(spare, "t") == [1, 2]
