"""A former writer neither acknowledges nor shows a statement that the pool lacks."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables
from harness import wait_until
from known_bugs import xfail_known_bug
from promotion_support import delay_exchange, start_server_pair, try_query

PART_COUNT = 200


@pytest.fixture
def servers(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "t")
    db1.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.t", [[1]])
    return db1, db2


def test_demotion_fails_waiting_mutation_with_escaped_table_name(servers):
    db1, db2 = servers
    db1.run_query("SYSTEM STOP MERGES d.t")
    statement = r"ALTER TABLE d.`\x74` DELETE WHERE id + sleep(3) = 1 SETTINGS mutations_sync = 1"
    with ThreadPoolExecutor() as executor:
        mutation = executor.submit(try_query, db1, statement)
        wait_for_rows(db1, "SELECT count() FROM system.mutations WHERE NOT is_done", [[1]])
        db2.member.client.promote("db1")
    with xfail_known_bug("demotion_misses_escaped_table_name"):
        assert isinstance(mutation.result(), str)


def test_paused_former_writer_counts_no_part_of_a_failed_attach(servers):
    db1, db2 = servers
    run_statements(
        db1,
        "CREATE TABLE d.u (id UInt64) ORDER BY id"
        " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0",
        f"INSERT INTO d.u SELECT number FROM numbers({PART_COUNT})"
        " SETTINGS max_block_size = 1, min_insert_block_size_rows = 1",
        "ALTER TABLE d.u DETACH PARTITION ()",
    )
    directory = Path(db1.fetch_value("SELECT data_paths[1] FROM system.tables WHERE name = 'u'"))
    initial_paths = set(directory.glob("all_*"))
    with delay_exchange(db1, "u") as executor:
        attach = executor.submit(try_query, db1, "ALTER TABLE d.u ATTACH PARTITION ()")
        wait_until(
            lambda: len(set(directory.glob("all_*")) - initial_paths) > 1,
            "the first part is active",
            interval=0.001,
        )
        db1.pause()
        try:
            db2.member.client.promote("db1")
        finally:
            db1.resume()
        attach.result()
        result = try_query(db1, "SELECT count() FROM d.u")
    with xfail_known_bug("paused_writer_counts_failed_attach", is_race=True):
        assert isinstance(result, str) or result in ([[0]], [[PART_COUNT]])
