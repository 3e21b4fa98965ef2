"""A fleet's inserts, mutations and queries, on tables of Zipf popularity."""

import random
import threading
import time
from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass

from database.arrivals import Operation, Sample, make_zipf_weights, run_arrivals
from database.shapes import SHAPES, Shape, format_value
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseClient

SMALL_INSERT, LARGE_INSERT = SHAPES["44kb"], Shape(10, 1_000_000)
INSERT_WEIGHTS = {SMALL_INSERT: 80, SHAPES["2mb"]: 18, LARGE_INSERT: 2}
TABLES_PER_QUERY = 10


@dataclass
class Table:
    name: str
    writer: ClickHouseClient
    acknowledged_row_count: int = 0
    sent_row_count: int = 0


class Traffic:
    """`readers` are the servers that have every table. Without any, a table's writer is queried."""

    def __init__(
        self,
        writers: Sequence[ClickHouseClient],
        readers: Sequence[ClickHouseClient],
        table_count: int,
        *,
        has_only_small_inserts: bool = False,
    ) -> None:
        self._insert_weights = {SMALL_INSERT: 1} if has_only_small_inserts else INSERT_WEIGHTS
        self.writers, self.readers = writers, readers
        self.tables = [
            Table(f"d.t{index}", writers[index % len(writers)]) for index in range(table_count)
        ]
        self.samples: list[Sample] = []
        self._weights = make_zipf_weights(table_count)
        self._generator = random.Random(1)
        self._lock = threading.Lock()
        self._next_id = 0

    def create_tables(self) -> None:
        def create_table(table: Table) -> None:
            SMALL_INSERT.create_table(table.writer, table.name)
            self.insert_rows(table, SMALL_INSERT)

        for writer in self.writers:
            writer.run_query("CREATE DATABASE IF NOT EXISTS d")
        map_in_parallel(create_table, self.tables)

    def insert_rows(self, table: Table, shape: Shape) -> None:
        with self._lock:
            first_id, self._next_id = self._next_id, self._next_id + shape.row_count
            table.sent_row_count += shape.row_count
        shape.insert_rows(table.writer, table.name, first_id)
        with self._lock:
            table.acknowledged_row_count += shape.row_count

    def select_table(self) -> Table:
        return self._generator.choices(self.tables, cum_weights=self._weights)[0]

    def read_every_table(self, server: ClickHouseClient) -> None:
        """Reads and verifies the first insert of every table."""
        id_limit = len(self.tables) * SMALL_INSERT.row_count

        def read_tables(first_index: int) -> None:
            tables = self.tables[first_index : first_index + TABLES_PER_QUERY]
            query = " UNION ALL ".join(
                f"SELECT countIf(c1 = {format_value(1)}) FROM {table.name} WHERE id < {id_limit}"
                for table in tables
            )
            if (counts := server.run_query(query)) != [[SMALL_INSERT.row_count]] * len(tables):
                raise AssertionError(f"server={server.url} has row_counts={counts}")

        map_in_parallel(read_tables, range(0, len(self.tables), TABLES_PER_QUERY), thread_count=16)

    def wait_for_acknowledged_rows(self, server: ClickHouseClient) -> None:
        """Waits until `server` has, in every table, the rows that are acknowledged now."""
        expected_counts = [table.acknowledged_row_count for table in self.tables]

        def has_rows() -> bool:
            query = "SELECT 'd.' || name, total_rows FROM system.tables WHERE database = 'd'"
            # A placeholder has no row count.
            counts = {row[0]: row[1] for row in server.run_query(query) if row[1] is not None}
            return all(
                expected_count <= counts.get(table.name, -1) <= table.sent_row_count
                for table, expected_count in zip(self.tables, expected_counts, strict=True)
            )

        wait_until(has_rows, f"{server.url} has every row", timeout=300, interval=0.2)

    def run_load(self, rates: dict[str, float]) -> AbstractContextManager[None]:
        """Runs Poisson arrivals of each kind in `rates`, per second, during the block."""
        operations: dict[str, Operation] = {
            "insert": lambda: self._run_insert(self.select_table()),
            "mutation": lambda: self._run_mutation(self.select_table()),
            "query": lambda: self._run_query(self.select_table()),
            "lag": lambda: self._measure_lag(self.select_table()),
        }
        return run_arrivals(operations, rates, self.samples)

    def _run_insert(self, table: Table) -> None:
        weights = self._insert_weights
        [shape] = self._generator.choices(list(weights), list(weights.values()))
        self.insert_rows(table, shape)

    def _run_mutation(self, table: Table) -> None:
        table.writer.run_query(
            f"ALTER TABLE {table.name} UPDATE c2 = c2 + 1 WHERE id % 100 = 0"
            " SETTINGS mutations_sync = 1"
        )

    def _run_query(self, table: Table) -> None:
        self.verify_recent_rows(table, self._generator.choice(self.readers or [table.writer]))

    def verify_recent_rows(self, table: Table, server: ClickHouseClient) -> None:
        """Verifies one column of the table's rows among the fleet's newest 5 million."""
        [[row_count, wrong_count]] = server.run_query(
            f"SELECT count(), countIf(c1 != {format_value(1)}) FROM {table.name}"
            f" WHERE id + 5000000 > {self._next_id}"
        )
        if wrong_count > 0 or row_count > table.sent_row_count:
            raise AssertionError(f"{server.url} has wrong rows in table={table.name}")

    def _measure_lag(self, table: Table) -> float:
        self.insert_rows(table, SMALL_INSERT)
        start_time, row_count = time.monotonic(), table.acknowledged_row_count
        server = self._generator.choice([one for one in self.readers if one is not table.writer])
        while server.fetch_value(f"SELECT count() FROM {table.name}") < row_count:
            time.sleep(0.02)
        return time.monotonic() - start_time
