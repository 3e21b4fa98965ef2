"""Inserts that are merged three times and then expire, and queries of the newest rows."""

import errno
import itertools
import os
import random
import threading
import time
from collections import Counter, deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from database.arrivals import make_zipf_weights
from database.shapes import Shape, format_value
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseClient, ClickHouseError

# Fixed, so that every kind of storage does the same work for each inserted byte.
PARTS_PER_MERGE, MERGE_PASS_COUNT = 3, 3
# A merge interleaves runs of this length. A concatenation would deduplicate against its sources.
STRIPE_ROW_COUNT = 10_000
MAX_PARTITION_COUNT = 100_000
# The rows of a table's first partitions never expire. insert_part() writes the following ones.
PERMANENT_PARTITION_COUNT = 20_000
QUERY_ROW_COUNT = 100_000
IS_RIGHT_ROW = " AND ".join(f"c{index} = {format_value(index)}" for index in (1, 2, 3))
IS_OWN_ACTIVE_PART = "active AND NOT startsWith(disk_name, 'blobpool_view')"
RECENT_INSERTS_PER_WRITER = 8


@dataclass
class Table:
    name: str
    writer: ClickHouseClient
    first_id: int
    first_expiring_id: int
    next_id: int


@dataclass(frozen=True)
class Insert:
    table: Table
    first_id: int
    start_time: float


def count_tables(server: ClickHouseClient) -> int:
    return int(server.fetch_value("SELECT count() FROM system.tables WHERE database = 'd'"))


class SustainedLoad:
    """The writers take equal shares, and each one's tables have Zipf popularity.

    `readers` have every table. Without any, a table's writer is queried.
    """

    def __init__(
        self,
        writers: Sequence[ClickHouseClient],
        readers: Sequence[ClickHouseClient],
        table_count: int,
        column_count: int,
        ttl_seconds: int,
        insert_size: int,
    ) -> None:
        self.writers, self.readers = writers, readers
        self.shape = Shape(column_count, insert_size // (4 * column_count))
        self._partition_row_count: int = self.shape.row_count * PARTS_PER_MERGE**MERGE_PASS_COUNT
        self.tables = [self._make_table(index) for index in range(table_count)]
        self._stripe = f"intDiv(id % {self.shape.row_count}, {STRIPE_ROW_COUNT})"
        self.insert_count = 0
        self._ttl_seconds = ttl_seconds
        self._weights = make_zipf_weights(table_count // len(writers))
        self._generator = random.Random(1)
        self._writer_indexes = itertools.cycle(range(len(writers)))
        self._lock = threading.Lock()
        self._acknowledged_inserts: list[Insert] = []
        self._recent_inserts: deque[Insert] = deque(maxlen=RECENT_INSERTS_PER_WRITER * len(writers))

    def create_tables(self, settings: Sequence[str] = ()) -> None:
        def try_create_table(table: Table) -> bool:
            time_column = f"if(id < {table.first_expiring_id}, toDateTime('2100-01-01'), now())"
            statement = f"""CREATE TABLE IF NOT EXISTS {table.name}
                ({self.shape.format_columns()}, time DateTime MATERIALIZED {time_column})
                PARTITION BY intDiv(id, {self._partition_row_count}) ORDER BY ({self._stripe}, id)
                TTL time + INTERVAL {self._ttl_seconds} SECOND
                SETTINGS ttl_only_drop_parts = 1, merge_with_ttl_timeout = 1,
                  old_parts_lifetime = 0, cleanup_delay_period = 1,
                  cleanup_delay_period_random_add = 1, max_cleanup_delay_period = 5,
                  max_parts_to_merge_at_once = {PARTS_PER_MERGE},
                  min_parts_to_merge_at_once = {PARTS_PER_MERGE},
                  merge_selector_enable_heuristic_to_lower_max_parts_to_merge_at_once = 0,
                  merge_selector_base = {PARTS_PER_MERGE - 0.5}"""
            try:
                table.writer.run_query(", ".join([statement, *settings]))
            except ClickHouseError as error:
                # Many writers' claims conflict in the catalog, and one can time out.
                if os.strerror(errno.EAGAIN) not in str(error):
                    raise
                return False
            return True

        for writer in self.writers:
            writer.run_query("CREATE DATABASE IF NOT EXISTS d")
        map_in_parallel(
            lambda table: wait_until(lambda: try_create_table(table), f"{table.name} exists"),
            self.tables,
        )
        wait_until(
            lambda: all(count_tables(one) == len(self.tables) for one in self.readers),
            "every reader has every table",
        )

    def insert_part(self) -> None:
        self._run_insert(self._allocate_insert())

    def _allocate_insert(self) -> Insert:
        with self._lock:
            [rank] = self._generator.choices(range(len(self._weights)), cum_weights=self._weights)
            table = self.tables[rank * len(self.writers) + next(self._writer_indexes)]
            insert = Insert(table, table.next_id, time.monotonic())
            table.next_id += self.shape.row_count
        return insert

    def _run_insert(self, insert: Insert) -> None:
        self.shape.insert_rows(insert.table.writer, insert.table.name, insert.first_id)
        with self._lock:
            self.insert_count += 1
            self._acknowledged_inserts.append(insert)
            self._recent_inserts.append(insert)

    def query_recent_rows(self) -> None:
        """Verifies a range of a recent insert, which a reader has whole or not yet."""
        if not self._recent_inserts:
            return
        insert = self._generator.choice(self._recent_inserts)
        server = self._generator.choice(self.readers or [insert.table.writer])
        row_count = min(QUERY_ROW_COUNT, self.shape.row_count - 1)
        start = insert.first_id + self._generator.randrange(self.shape.row_count - row_count)
        self._count_verified_rows(server, insert, start, row_count)

    def measure_lag(self) -> float:
        """Returns the seconds from the next acknowledgement until a reader has read its rows."""
        insert_count = self.insert_count
        wait_until(lambda: self.insert_count > insert_count, "an insert succeeds", interval=0.002)
        insert, start_time = self._recent_inserts[-1], time.monotonic()
        self.wait_for_insert(self._generator.choice(self.readers), insert)
        return time.monotonic() - start_time

    def wait_for_insert(self, server: ClickHouseClient, insert: Insert) -> None:
        wait_until(
            lambda: (
                self._count_verified_rows(server, insert, insert.first_id, 1)
                or self._may_have_expired(insert)
            ),
            f"server={server.url} has {insert}",
            interval=0.02,
        )

    def verify_recent_inserts(self) -> None:
        def verify_insert(insert: Insert) -> None:
            for server in [insert.table.writer, *self.readers]:
                self.wait_for_insert(server, insert)
            if self._may_have_expired(insert):
                raise AssertionError(f"{insert} has expired before every server had it")

        map_in_parallel(verify_insert, self._recent_inserts)

    def verify_all_inserts(self) -> int:
        """Requires that every server has each acknowledged insert, and no other one in part.

        Returns the number of acknowledged inserts. None may have expired.
        """
        inserts = list(self._acknowledged_inserts)
        for reader in self.readers:
            for newest in {insert.table.name: insert for insert in inserts}.values():
                self.wait_for_insert(reader, newest)
        row_count = self.shape.row_count
        for table in self.tables:
            expected_ids = {insert.first_id for insert in inserts if insert.table is table}
            for server in [table.writer, *self.readers]:
                rows = server.run_query(
                    f"SELECT id - id % {row_count} AS first_id, count(), countIf({IS_RIGHT_ROW})"
                    f" FROM {table.name} GROUP BY first_id"
                )
                whole_ids = {int(row[0]) for row in rows if int(row[1]) == int(row[2]) == row_count}
                if len(whole_ids) < len(rows) or not expected_ids <= whole_ids:
                    raise AssertionError(
                        f"server={server.url} table={table.name} has {rows=}, {expected_ids=},"
                        f" may_have_expired={self._may_have_expired(inserts[0])}"
                    )
        return len(inserts)

    def sum_over_writers(self, query: str) -> int:
        """A writer that does not answer counts as 0."""

        def fetch_value(writer: ClickHouseClient) -> int:
            try:
                return int(writer.run_query(query, timeout=5)[0][0])
            except ClickHouseError:
                return 0

        return sum(map_in_parallel(fetch_value, self.writers))

    def count_events(self) -> Counter[str]:
        """Sums ClickHouse's profile events. A writer that does not answer counts as 0."""
        events: Counter[str] = Counter()
        for writer in self.writers:
            with suppress(ClickHouseError):
                rows = writer.run_query("SELECT event, value FROM system.events", timeout=5)
                events.update({name: int(value) for name, value in rows})
        return events

    def count_active_parts(self) -> int:
        return self.sum_over_writers(f"SELECT countIf({IS_OWN_ACTIVE_PART}) FROM system.parts")

    def count_pending_merges(self) -> int:
        """Includes the running ones."""
        return self.sum_over_writers(
            "SELECT sum(merge_count)"
            f" FROM (SELECT intDiv(count(), {PARTS_PER_MERGE}) AS merge_count"
            f" FROM system.parts WHERE {IS_OWN_ACTIVE_PART} AND rows > 0"
            " GROUP BY table, partition, level)"
        )

    def _make_table(self, index: int) -> Table:
        # Tables with equal ids would deduplicate against each other.
        first_id = index * MAX_PARTITION_COUNT * self._partition_row_count
        expiring_id = first_id + PERMANENT_PARTITION_COUNT * self._partition_row_count
        writer = self.writers[index % len(self.writers)]
        return Table(f"d.t{index}", writer, first_id, expiring_id, expiring_id)

    def _may_have_expired(self, insert: Insert) -> bool:
        # The column `time` is rounded down to a second.
        return time.monotonic() > insert.start_time + self._ttl_seconds - 1

    def _count_verified_rows(
        self,
        server: ClickHouseClient,
        insert: Insert,
        first_id: int,
        row_count: int,
        *,
        is_consistent: bool = False,
    ) -> int:
        """`is_consistent` requires that `server` is a SQL endpoint."""
        first_stripe, last_stripe = (
            one % self.shape.row_count // STRIPE_ROW_COUNT
            for one in (first_id, first_id + row_count - 1)
        )
        [[count, right_count]] = server.run_query(
            f"SELECT count(), countIf({IS_RIGHT_ROW}) FROM {insert.table.name}"
            f" WHERE id >= {first_id} AND id < {first_id + row_count}"
            f" AND {self._stripe} BETWEEN {first_stripe} AND {last_stripe}",
            settings={"select_sequential_consistency": 1} if is_consistent else None,
        )
        may_lag = server is not insert.table.writer and not is_consistent
        may_be_absent = may_lag or self._may_have_expired(insert)
        if right_count != count or count not in (row_count, 0 if may_be_absent else row_count):
            raise AssertionError(f"server={server.url} has {count=} {right_count=} of {insert}")
        return int(count)
