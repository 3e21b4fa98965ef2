"""As on a local disk, a reload keeps the deduplication records of a replaced partition."""

from clickhouse_checks import run_statements
from clickhouse_tables import MERGE_TREE, create_tables, list_ids


def test_retry_is_deduplicated_after_two_replacements_and_a_restart(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer)
    settings = "SETTINGS disk = 'blobpool', non_replicated_deduplication_window = 100"
    run_statements(
        writer,
        *[f"CREATE TABLE d.{name} {MERGE_TREE} {settings}" for name in ("t", "staged")],
        *[f"INSERT INTO d.{name} VALUES (1)" for name in ("t", "staged")],
        "SYSTEM STOP CLEANUP d.t",
        *["ALTER TABLE d.t REPLACE PARTITION () FROM d.staged"] * 2,
    )
    writer.restart_with_member()
    writer.run_query("INSERT INTO d.t VALUES (1)")
    assert list_ids(writer, "t") == [1]
