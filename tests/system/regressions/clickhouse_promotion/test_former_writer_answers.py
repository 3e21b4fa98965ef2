"""A former writer neither acknowledges nor shows a statement that the pool lacks."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables
from harness import wait_until
from promotion_support import delay_exchange, start_server_pair, try_query

PART_COUNT = 200


@pytest.fixture
def servers(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "t")
    db1.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.t", [[1]])
    return db1, db2


def create_parts(server):
    """Creates d.u with PART_COUNT parts of one row, and an empty d.v."""
    run_statements(
        server,
        "CREATE TABLE d.u (id UInt64) ORDER BY id"
        " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0",
        "CREATE TABLE d.v AS d.u",
        f"INSERT INTO d.u SELECT number FROM numbers({PART_COUNT})"
        " SETTINGS max_block_size = 1, min_insert_block_size_rows = 1",
    )


def pause_between_renames(executor, server, statement, target_table):
    """Returns the future of `statement`, once that has activated a part in d.`target_table`."""
    query = f"SELECT data_paths[1] FROM system.tables WHERE name = '{target_table}'"
    directory = Path(server.fetch_value(query))
    initial_paths = set(directory.glob("all_*"))
    reply = executor.submit(try_query, server, statement)
    wait_until(
        lambda: len(set(directory.glob("all_*")) - initial_paths) > 1,
        "the first part is active",
        interval=0.001,
    )
    server.pause()
    return reply


@pytest.mark.parametrize("is_member_paused", [False, True])
def test_paused_former_writer_completes_its_attach(servers, is_member_paused):
    db1, db2 = servers
    create_parts(db1)
    db1.run_query("ALTER TABLE d.u DETACH PARTITION ()")
    with delay_exchange(db1, "u") as executor:
        reply = pause_between_renames(executor, db1, "ALTER TABLE d.u ATTACH PARTITION ()", "u")
        try:
            if is_member_paused:
                db1.member.pause()
            db2.member.client.promote("db1")
        finally:
            db1.member.resume()
            db1.resume()
        assert reply.result() == []
        assert db1.run_query("SELECT count() FROM d.u") == [[PART_COUNT]]
    for server in servers:
        wait_for_rows(server, "SELECT count(), uniqExact(id) FROM d.u", [[PART_COUNT] * 2])


@pytest.mark.parametrize("ending", ["resume", "restart"])
@pytest.mark.parametrize("table", ["d.u", "d.v"])
def test_failover_of_one_table_between_the_renames_of_a_move_keeps_each_row(servers, table, ending):
    db1, db2 = servers
    create_parts(db1)
    with ThreadPoolExecutor() as executor:
        pause_between_renames(executor, db1, "ALTER TABLE d.u MOVE PARTITION () TO TABLE d.v", "v")
        try:
            db1.member.pause()
            db2.member.client.promote("db1", table=table)
        finally:
            db1.member.resume()
            getattr(db1, ending)()
    query = "SELECT (SELECT count() FROM d.u), count(), uniqExact(id) FROM d.v"
    for server in servers:
        wait_for_rows(server, query, [[0, PART_COUNT, PART_COUNT]])
