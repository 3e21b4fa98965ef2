"""A table whose UUID changes in restores accepts DDL after further promotions."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables
from promotion_support import start_server_pair


def test_table_accepts_ddl_after_its_earlier_uuid_returns(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "t")
    db1.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.t", [[1]])
    for server in (db1, db2):
        server.member.client.create_snapshot("nightly")
    # While this drop is pending, db1 replaces the original UUID with a derived one.
    db1.run_query("DROP TABLE d.t")
    for old, new in ((db1, db2), (db2, db1)):
        fleet.cluster.run_cli(
            "snapshot", "restore", "nightly", "--table", "d.t", "--server", old.member.url
        )
        new.member.client.promote(old.name)
    db1.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(db2, "SELECT sum(id) FROM d.t", [[3]])
    db2.member.client.promote("db1")
    run_statements(db2, "ALTER TABLE d.t ADD COLUMN extra UInt8", "RENAME DATABASE d TO renamed")
    wait_for_rows(db1, "SELECT sum(id + extra) FROM renamed.t", [[3]])
