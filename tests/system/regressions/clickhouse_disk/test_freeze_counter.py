"""FREEZE numbers its backups with a counter on ClickHouse's local disk."""

from contextlib import suppress

from harness.clickhouse import ClickHouseError
from known_bugs import xfail_known_bug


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
