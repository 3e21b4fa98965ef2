"""A table works when a UUID returns that a restore with --clickhouse-stopped has replaced."""

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import create_tables
from known_bugs import xfail_known_bug
from promotion_support import start_server_pair


def restore_table(fleet, server, snapshot, *flags):
    fleet.cluster.run_cli(
        "snapshot", "restore", snapshot, "--table", "d.t", "--server", server.member.url, *flags
    )


def test_table_accepts_an_alter_after_its_replaced_uuid_returns(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "t")
    db1.member.client.create_snapshot("first")
    db1.run_query("DROP TABLE d.t SYNC")
    create_tables(db1, "t")
    db1.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.t", [[1]])
    db2.member.client.create_snapshot("second")
    db1.kill()
    restore_table(fleet, db1, "first", "--clickhouse-stopped")
    db1.restart()
    wait_for_rows(db1, "SELECT id FROM d.t", [])
    db2.member.client.promote("db1")
    restore_table(fleet, db2, "second")
    wait_for_rows(db1, "SELECT id FROM d.t", [[1]])
    db1.member.client.promote("db2")
    error = find_error(db1, "ALTER TABLE d.t ADD COLUMN extra UInt8")
    with xfail_known_bug("stopped_restore_leaves_demotion", is_race=True):
        assert error is None
