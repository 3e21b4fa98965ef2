"""A replicated cluster's schema runs on a pool, after `convert-sql` or with `--sql-convert`."""

import pytest

from clickhouse_checks import run_statements
from harness.clickhouse import ClickHouse
from sql_endpoint_support import CONSISTENT, start_endpoints

STATEMENTS = [
    "CREATE DATABASE shop ON CLUSTER '{cluster}' ENGINE = Replicated('/d', '{shard}', '{replica}')",
    "CREATE TABLE shop.migrations ON CLUSTER main (version Int64) ENGINE = TinyLog",
    "CREATE TABLE shop.orders ON CLUSTER main (id UInt64, version UInt8)\r\n"
    "ENGINE = ReplicatedReplacingMergeTree('/t', '{replica}', version) ORDER BY id COMMENT 'é'",
    "CREATE MATERIALIZED VIEW shop.counts ON CLUSTER main ENGINE = ReplicatedSummingMergeTree"
    " ORDER BY id POPULATE AS SELECT id, toUInt64(1) AS row_count FROM shop.orders",
    "ALTER TABLE shop.orders ON CLUSTER main ADD COLUMN note String",
    "INSERT INTO shop.migrations VALUES (1)",
    *["INSERT INTO shop.orders VALUES (7, 1, 'ON CLUSTER main')"] * 2,
]


@pytest.mark.parametrize("converter", ["command", "endpoint"])
def test_replicated_schema_runs_and_deduplicates(fleet, tmp_path, converter):
    flags = ["--sql-convert"] if converter == "endpoint" else []
    _, reader = start_endpoints(fleet, {"writer": [], "reader": ["--read-only", *flags]})
    statements = STATEMENTS
    if converter == "command":
        script = tmp_path / "the schema.sql"
        script.write_bytes(("\ufeff" + ";\r\n".join(STATEMENTS)).encode())
        statements = fleet.cluster.run_cli("convert-sql", script).stdout.split(";")
    run_statements(reader.endpoint, *statements)
    query = (
        "SELECT groupArray(note), (SELECT sum(row_count) FROM shop.counts),"
        " (SELECT count() FROM shop.migrations) FROM shop.orders"
    )
    assert reader.endpoint.run_query(query, settings=CONSISTENT) == [[["ON CLUSTER main"], 1, 1]]


def replace_engine(backup_directory, engine):
    """Embedded ClickHouse cannot write a replicated table, so this derives its backup."""
    path = backup_directory / "metadata/shop/orders.sql"
    definition = path.read_text()
    assert "ENGINE = MergeTree" in definition
    new_size = path.write_text(definition.replace("ENGINE = MergeTree", f"ENGINE = {engine}"))
    index_path = backup_directory / ".backup"
    entry = "orders.sql</name><size>{}</size>"
    index = index_path.read_text()
    index_path.write_text(index.replace(entry.format(len(definition)), entry.format(new_size)))


def test_backups_of_replicated_shards_are_restored_into_one_converted_table(fleet, tmp_path):
    backups = f"<clickhouse><backups><allowed_path>{tmp_path}</allowed_path></backups></clickhouse>"
    source = ClickHouse(tmp_path / "source")
    source.write_configuration("backups", backups)
    table = "CREATE OR REPLACE TABLE shop.orders (id UInt64) ORDER BY id"
    engine = "ReplicatedMergeTree('/tables/{shard}/orders', '{replica}')"
    with source:
        source.run_query("CREATE DATABASE shop")
        for shard in [1, 2]:
            run_statements(
                source,
                table,
                f"INSERT INTO shop.orders VALUES ({shard})",
                f"BACKUP DATABASE shop TO File('{tmp_path}/{shard}')",
            )
            replace_engine(tmp_path / str(shard), engine)
    _, reader = start_endpoints(
        fleet,
        {"writer": [], "reader": ["--read-only", "--sql-convert"]},
        lambda server: server.write_configuration("backups", backups),
    )
    replicated_table = table.replace("ORDER BY", f"ENGINE = {engine} ORDER BY")
    run_statements(reader.endpoint, "CREATE DATABASE shop", replicated_table)
    for shard in [1, 2]:
        reader.endpoint.run_query(
            f"RESTORE DATABASE shop FROM File('{tmp_path}/{shard}') SETTINGS"
            " allow_different_table_def = 1, allow_different_database_def = 1,"
            " allow_non_empty_tables = 1"
        )
    query = "SELECT id FROM shop.orders ORDER BY id"
    assert reader.endpoint.run_query(query, settings=CONSISTENT) == [[1], [2]]
