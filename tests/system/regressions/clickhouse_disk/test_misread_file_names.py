"""Files on ClickHouse's disk whose names resemble those of another kind of file."""

import pytest

from clickhouse_checks import run_statements
from clickhouse_tables import create_tables
from harness import BLOB_PREFIX
from harness.clickhouse import ClickHouseError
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


@pytest.fixture
def backup_writer(fleet):
    writer = fleet.create_server("writer")
    writer.write_configuration(
        "backups",
        "<clickhouse><backups><allowed_disk>blobpool</allowed_disk></backups></clickhouse>",
    )
    writer.restart_with_member()
    return writer


@pytest.mark.parametrize(
    ("table", "path"),
    [
        ("tmp_orders", "nightly"),
        ("orders", "nightly.tar"),
        ("moving", "backups/shop/daily/tmp_1"),
        ("orders", "backups/shop/daily/backup_2027_01_09"),
        ("orders", "backups/shop/daily/tmp_1/nightly.tar.gz"),
    ],
)
def test_backup_on_the_pools_disk_survives_a_restart(backup_writer, table, path):
    writer = backup_writer
    create_tables(writer, table)
    run_statements(
        writer,
        f"INSERT INTO d.{table} VALUES (1)",
        f"BACKUP DATABASE d TO Disk('blobpool', '{path}')",
    )
    writer.restart_with_member(empty_disk=True)
    run_statements(writer, f"RESTORE DATABASE d AS restored FROM Disk('blobpool', '{path}')")
    assert writer.run_query(f"SELECT id FROM restored.{table}") == [[1]]


def test_backup_into_a_directory_without_refs_is_refused(backup_writer):
    create_tables(backup_writer, "orders")
    for path in ["data/nightly", "data/nightly.tar", "store/nightly", "metadata_dropped/nightly"]:
        with pytest.raises(ClickHouseError, match="not permitted"):
            backup_writer.run_query(f"BACKUP DATABASE d TO Disk('blobpool', '{path}')")
