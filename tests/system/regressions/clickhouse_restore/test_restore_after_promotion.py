"""A table that is dropped before a promotion and restored after it works on every writer."""

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import wait_until

DROP_DELAY_CONFIGURATION = """<clickhouse>
  <database_atomic_delay_before_drop_table_sec>8</database_atomic_delay_before_drop_table_sec>
</clickhouse>"""


def run_command(fleet, server, *arguments, check=True):
    return fleet.cluster.run_cli(*arguments, "--server", server.member.url, check=check)


def drop_and_restore_on_spare(fleet, writer, spare, table):
    """`table` has the one row with id=1."""
    query = f"SELECT id FROM {table}"
    wait_for_rows(spare, query, [[1]])
    run_command(fleet, spare, "snapshot", "create", "saved")
    writer.run_query(f"DROP TABLE {table}")
    run_command(fleet, spare, "promote", "--from", "writer")
    run_command(fleet, spare, "snapshot", "restore", "saved")
    wait_for_rows(writer, query, [[1]])


def test_restore_of_a_view_fails_or_inserts_reach_it(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "source", "target")
    writer.run_query("CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source")
    run_command(fleet, writer, "snapshot", "create", "saved")
    writer.run_query("DROP TABLE d.view SYNC")
    [spare] = fleet.start_servers({"spare": ["writer"]})
    run_command(fleet, spare, "promote", "--from", "writer", "--table", "d.source")
    arguments = ("snapshot", "restore", "saved", "--table", "d.view")
    is_restored = run_command(fleet, writer, *arguments, check=False).returncode == 0
    spare.run_query("INSERT INTO d.source VALUES (1)")
    wait_for_rows(writer, "SELECT id FROM d.source", [[1]])
    assert list_ids(writer, "target") == ([1] if is_restored else [])


def test_restored_view_has_its_inner_table_after_the_failback(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_tables(writer, "source")
    run_statements(
        writer,
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree ORDER BY id AS SELECT id FROM d.source",
        "INSERT INTO d.source VALUES (1)",
    )
    drop_and_restore_on_spare(fleet, writer, spare, "d.view")
    result = run_command(fleet, writer, "promote", "--from", "spare", "--failback", check=False)
    current_writer = writer if result.returncode == 0 else spare
    assert find_error(current_writer, "INSERT INTO d.source VALUES (2)") is None
    assert list_ids(current_writer, "view") == [1, 2]


def test_restored_table_accepts_an_alter_after_the_failback(fleet):
    writer = fleet.create_server("writer")
    writer.write_configuration("drop_delay", DROP_DELAY_CONFIGURATION)
    writer.restart_with_member()
    [spare] = fleet.start_servers({"spare": ["writer"]})
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    drop_and_restore_on_spare(fleet, writer, spare, "d.t")
    uuid = spare.fetch_value("SELECT uuid FROM system.tables WHERE database = 'd' AND name = 't'")
    table_directory = writer.mount_directory / ".clickhouse/store" / uuid[:3] / uuid
    wait_until(lambda: not table_directory.exists(), "ClickHouse has removed the dropped table")
    run_command(fleet, writer, "promote", "--from", "spare", "--failback")
    # The bug needs the restore to precede the end of the drop's delay.
    assert find_error(writer, "ALTER TABLE d.t ADD COLUMN value UInt8") is None


def test_failover_does_not_break_a_restored_view(fleet):
    [writer] = fleet.start_servers({"writer": ["spare"]}, arguments=["--failover-for", "spare"])
    [spare] = fleet.start_servers({"spare": ["writer"]})
    create_tables(writer, "source")
    run_statements(
        writer,
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree ORDER BY id AS SELECT id FROM d.source",
        "INSERT INTO d.source VALUES (1)",
    )
    drop_and_restore_on_spare(fleet, writer, spare, "d.view")
    create_tables(spare, "other")
    wait_for_rows(writer, "SELECT count() FROM d.other", [[0]])
    spare.close()
    wait_until(lambda: writer.member.is_ready("write=d.other"), "the failover has ended")
    assert writer.member.client.get_table_access("d.view").writer == "spare"
    assert list_ids(writer, "view") == [1]
