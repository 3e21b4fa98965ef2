"""FREEZE numbers its backups with a counter on ClickHouse's local disk."""

from contextlib import suppress

from clickhouse_checks import find_error, run_statements
from harness.clickhouse import ClickHouseError
from known_bugs import xfail_known_bug


def list_frozen_parts(server):
    paths = server.mount_directory.glob(".clickhouse/shadow/*/store/*/*/*")
    return sorted((path.parents[3].name, path.name) for path in paths)


def test_freeze_after_a_disk_loss_keeps_the_earlier_backup_unchanged(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE TABLE t ORDER BY id AS SELECT 1 AS id",
        "ALTER TABLE t FREEZE",
        "ALTER TABLE t FREEZE WITH NAME '202701'",
        "TRUNCATE t",
        "INSERT INTO t VALUES (2)",
    )
    new_part = writer.fetch_value("SELECT name FROM system.parts WHERE active AND rows")
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    assert find_error(writer, "ALTER TABLE t FREEZE")
    assert "an earlier backup has that number" in writer.member.read_log()
    run_statements(writer, "ALTER TABLE t FREEZE", "ALTER TABLE t FREEZE WITH NAME '202701'")
    parts = list_frozen_parts(writer)
    assert [part for backup, part in parts if backup == "1"] == ["all_1_1_0"]
    assert {("2", new_part), ("202701", new_part)} <= set(parts)


def test_freeze_adds_a_backup_after_a_disk_loss(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE TABLE default.t ORDER BY id AS SELECT 1 AS id")
    writer.run_query("ALTER TABLE default.t FREEZE")
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    with suppress(ClickHouseError):
        writer.run_query("ALTER TABLE default.t FREEZE")
    backups = list(writer.mount_directory.glob(".clickhouse/shadow/*/store"))
    with xfail_known_bug("freeze_fails_after_disk_loss"):
        assert len(backups) == 2
