"""Frozen parts, and the tables of local databases, which are in the table .mount.MEMBER."""

from pathlib import Path

import pytest

from clickhouse_checks import run_statements
from clickhouse_tables import MERGE_TREE, list_ids
from harness import wait_until
from harness.clickhouse import ClickHouseError

pytestmark = pytest.mark.fleet


def test_freeze_fails_if_the_pool_has_dropped_its_part(fleet):
    [writer] = fleet.start_servers({"writer": []})
    # The agent would reload a pooled table, which then no longer has the part.
    run_statements(
        writer,
        "CREATE DATABASE d ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        f"CREATE TABLE d.t {MERGE_TREE}",
        "INSERT INTO d.t VALUES (1)",
        "ALTER TABLE d.t FREEZE",
    )
    part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE table = 't'"))
    writer.member.client.drop_part(".mount.writer", str(part.relative_to(writer.mount_directory)))
    wait_until(lambda: part not in part.parent.iterdir(), "the mount lacks the part")
    with pytest.raises(ClickHouseError, match="Read-only file system"):
        writer.run_query("ALTER TABLE d.t FREEZE")


def test_drop_in_a_local_database_is_completed_after_a_restart(fleet):
    [writer] = fleet.start_servers({"writer": []})
    uuids = {}
    for database in ("dropped", "detached", "attached"):
        run_statements(
            writer,
            f"CREATE DATABASE {database} ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
            f"CREATE TABLE {database}.t {MERGE_TREE}",
            f"INSERT INTO {database}.t VALUES (1)",
        )
        query = f"SELECT toString(uuid) FROM system.tables WHERE database = '{database}'"
        uuids[database] = writer.fetch_value(query)
    writer.run_query("DROP TABLE dropped.t")
    writer.restart()
    writer.run_query("DETACH DATABASE detached SYNC")

    def list_databases_with_refs():
        names = " ".join(part.name for part in writer.member.client.list_parts(".mount.writer"))
        return [database for database, uuid in uuids.items() if uuid in names]

    wait_until(lambda: "dropped" not in list_databases_with_refs(), "the refs are dropped")
    assert list_databases_with_refs() == ["detached", "attached"]


@pytest.mark.parametrize("database_disk", ["blobpool", "blobpool_local"])
def test_drop_on_the_local_disk_is_completed_after_the_mount_has_ended(fleet, database_disk):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query(f"CREATE DATABASE d ENGINE = Atomic SETTINGS disk = '{database_disk}'")
    for table in ("dropped", "undropped"):
        writer.run_query(f"CREATE TABLE d.{table} {MERGE_TREE} SETTINGS disk = 'default'")
        writer.run_query(f"INSERT INTO d.{table} VALUES (1)")
    part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE table = 'dropped'"))
    run_statements(writer, "DROP TABLE d.dropped, d.undropped", "UNDROP TABLE d.undropped")
    setting = "database_atomic_delay_before_drop_table_sec"
    writer.kill()
    writer.write_configuration("drop_delay", f"<clickhouse><{setting}>0</{setting}></clickhouse>")
    assert part.exists()

    writer.restart_with_member()

    wait_until(lambda: not part.parent.exists(), "the table's directory is removed")
    assert list_ids(writer, "undropped") == [1]
