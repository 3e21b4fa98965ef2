"""Files on ClickHouse's disk whose names resemble those of another kind of file."""

from contextlib import suppress

import pytest

from clickhouse_checks import run_statements
from clickhouse_tables import create_tables
from harness import BLOB_PREFIX
from harness.clickhouse import ClickHouseError
from known_bugs import xfail_known_bug
from pool_objects import delete_object


def test_missing_blob_of_a_log_column_with_a_numeric_name_fails_the_query(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE TABLE default.t (`2024` UInt64) ENGINE = TinyLog SETTINGS disk = 'blobpool'",
        "INSERT INTO default.t SELECT intHash64(number) FROM numbers(100000)",
    )
    writer.stop_with_member()
    for key, size in fleet.cluster.store.list_objects(BLOB_PREFIX).items():
        if size > 500_000:
            delete_object(fleet.cluster, key)
    writer.restart_with_member(empty_disk=True)
    with pytest.raises(ClickHouseError, match="Input/output error"):
        writer.run_query("SELECT sum(`2024`) FROM default.t")


@pytest.mark.parametrize(("table", "path"), [("tmp_orders", "nightly"), ("orders", "nightly.tar")])
def test_backup_on_the_pools_disk_survives_a_restart(fleet, table, path):
    writer = fleet.create_server("writer")
    writer.write_configuration(
        "backups",
        "<clickhouse><backups><allowed_disk>blobpool</allowed_disk></backups></clickhouse>",
    )
    writer.restart_with_member()
    create_tables(writer, table)
    run_statements(
        writer,
        f"INSERT INTO d.{table} VALUES (1)",
        f"BACKUP DATABASE d TO Disk('blobpool', '{path}')",
        "DROP DATABASE d SYNC",
    )
    writer.stop_with_member()
    writer.restart_with_member()
    rows = None
    with suppress(ClickHouseError):
        writer.run_query(f"RESTORE DATABASE d FROM Disk('blobpool', '{path}')")
        rows = writer.run_query(f"SELECT id FROM d.{table}")
    with xfail_known_bug("backup_on_pool_disk_is_lost"):
        assert rows == [[1]]
