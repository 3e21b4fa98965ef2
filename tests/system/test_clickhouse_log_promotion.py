"""A planned promotion fails no SELECT of a table whose INSERT it interrupts."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clickhouse_checks import wait_for_rows
from clickhouse_tables import list_ids
from harness import wait_until
from harness.clickhouse import ClickHouseError

ENGINES = ("Log", "TinyLog", "StripeLog")
ENDLESS_SELECT = (
    "SELECT rand64() + sleepEachRow(0.000001) FROM system.numbers"
    " SETTINGS min_insert_block_size_rows = 1"
)


def test_select_succeeds_after_a_promotion_has_failed_a_long_insert(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    old.run_query("CREATE DATABASE d")
    with ThreadPoolExecutor(2 * len(ENGINES)) as executor, contextlib.ExitStack() as cleanup:
        # The embedded build ignores a failed write, so only this ends an INSERT.
        cleanup.callback(old.run_query, "KILL QUERY WHERE query_kind = 'Insert'")

        def start_statements(engine):
            old.run_query(
                f"CREATE TABLE d.{engine} (id UInt64) ENGINE = {engine} SETTINGS disk = 'blobpool'"
            )
            old.run_query(f"INSERT INTO d.{engine} VALUES (1)")
            query = f"SELECT data_paths[1] FROM system.tables WHERE name = '{engine}'"
            [data_path] = Path(old.fetch_value(query)).glob("*.bin")
            size = data_path.stat().st_size
            insert = executor.submit(old.run_query, f"INSERT INTO d.{engine} {ENDLESS_SELECT}")
            wait_until(lambda: data_path.stat().st_size > size, "the INSERT has appended")
            select = executor.submit(list_ids, old, engine)
            query = f"SELECT count() FROM system.processes WHERE query LIKE '%FROM d.{engine}%'"
            wait_for_rows(old, f"{query} AND query_id != queryID()", [[1]])
            return insert, select

        statements = {engine: start_statements(engine) for engine in ENGINES}

        new.member.client.promote("old")

    for engine, (insert, select) in statements.items():
        assert isinstance(insert.exception(), ClickHouseError)
        assert select.result() == [1]
        new.run_query(f"INSERT INTO d.{engine} VALUES (2)")
        for server in (new, old):
            wait_for_rows(server, f"SELECT id FROM d.{engine} ORDER BY id", [[1], [2]])
