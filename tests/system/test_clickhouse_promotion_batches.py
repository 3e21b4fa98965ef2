"""A planned promotion of many tables moves them in batches."""

import itertools

import pytest

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import create_tables, list_ids, repeat_in_background
from harness import wait_until

TABLES = [f"t{index}" for index in range(70)]


@pytest.mark.fleet
def test_batches_move_every_table_and_keep_views_with_their_sources(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, *TABLES, "source", "copy")
    old.run_query("CREATE MATERIALIZED VIEW d.view TO d.copy AS SELECT id FROM d.source")
    wait_for_rows(new, "SELECT count() FROM d.view", [[0]])
    ids, acknowledged_ids = itertools.count(), []

    def insert_row():
        for server in (old, new):
            row_id = next(ids)
            if not find_error(server, f"INSERT INTO d.source VALUES ({row_id})"):
                acknowledged_ids.append(row_id)

    for giver, taker in [(old, new), (new, old)]:
        wait_until(lambda taker=taker: taker.member.is_ready("read"), "the follower is current")
        with repeat_in_background(insert_row):
            promotion = taker.member.client.promote(giver.name, failback=taker is old)
        assert {f"d.{table}" for table in [*TABLES, "view"]} <= set(promotion.tables)
        assert all(taker.member.is_ready(f"write=d.{table}") for table in TABLES)
        for table in ("source", "copy"):
            assert set(acknowledged_ids) <= set(list_ids(taker, table))
        taker.run_query(f"CREATE TABLE d.created_on_{taker.name} (id UInt64) ORDER BY id")
        if taker is new:
            assert new.member.read_log().count('"event":"promoted"') > 1
            assert "Read-only" in find_error(old, "CREATE TABLE d.late (id UInt64) ORDER BY id")
