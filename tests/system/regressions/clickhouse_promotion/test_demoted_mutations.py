"""A demotion fails the statements that wait for a mutation of its table, and no others."""

from concurrent.futures import ThreadPoolExecutor

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import create_tables
from promotion_support import start_server_pair

COMMAND = "DELETE WHERE id + sleep(3) = 1 SETTINGS mutations_sync = 1"
STATEMENTS = {
    "escaped": rf"ALTER TABLE d.`\x74` {COMMAND}",
    "alias": f"ALTER TABLE d.alias {COMMAND}",
    "view": f"ALTER TABLE d.view {COMMAND}",
    "truncated": f"/* {'x' * 100_000} */ ALTER TABLE d.t {COMMAND}",
}


def test_demotion_fails_waiting_mutations_whose_text_lacks_the_table_name(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "t")
    run_statements(
        db1,
        "CREATE TABLE d.alias ENGINE = Alias('d', 't')"
        " SETTINGS allow_experimental_alias_table_engine = 1",
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree ORDER BY id AS SELECT id FROM d.t",
        "CREATE TABLE d.local (id UInt64) ORDER BY id SETTINGS disk = 'default'",
        "INSERT INTO d.t VALUES (1)",
        "INSERT INTO d.local VALUES (1)",
        "SYSTEM STOP MERGES",
    )
    wait_for_rows(db2, "SELECT id FROM d.t", [[1]])
    with ThreadPoolExecutor(len(STATEMENTS) + 1) as executor:
        errors = {name: executor.submit(find_error, db1, text) for name, text in STATEMENTS.items()}
        local_error = executor.submit(find_error, db1, f"ALTER TABLE d.local {COMMAND}")
        try:
            query = "SELECT count() FROM system.mutations WHERE NOT is_done"
            wait_for_rows(db1, query, [[len(STATEMENTS) + 1]])
            db2.member.client.promote("db1")
            acknowledged_names = [name for name, error in errors.items() if not error.result()]
        finally:
            db1.run_query("SYSTEM START MERGES")
    assert acknowledged_names == []
    assert local_error.result() is None
