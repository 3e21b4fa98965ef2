"""SustainedLoad on tables with many permanent parts, with a trace of every operation.

The permanent partitions of a table are its history, with one small part each, and then its ledger.
The ledger receives small inserts during the load, so they can be verified after any fault.
"""

import itertools
import json
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TextIO

from common.fleet import sleep_until
from scale.dataset import PARTITIONS_PER_INSERT, ROWS_PER_PART, make_zipf_counts

from database.shapes import Shape
from database.sustained_load import (
    IS_RIGHT_ROW,
    PERMANENT_PARTITION_COUNT,
    QUERY_ROW_COUNT,
    Insert,
    SustainedLoad,
    Table,
)
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseClient, ClickHouseError

COLUMN_COUNT = 10
LEDGER_INSERT = Shape(COLUMN_COUNT, 1000)
LEDGER_PARTITION = PERMANENT_PARTITION_COUNT - 1
FILL_THREADS_PER_WRITER = 12
# A writer that fails within this time after an acknowledgement must not lose the insert.
AUDIT_DELAY_SECONDS = 15
VISIBILITY_POLL_SECONDS = 0.05
# A table's partitions that each run of the load may use.
PARTITIONS_PER_RUN = 5000
LEDGER_INSERTS_PER_RUN = 2500

Record = dict[str, Any]


class MissionLoad(SustainedLoad):
    """`run_index` must differ between the runs on one set of tables."""

    def __init__(
        self,
        writers: Sequence[ClickHouseClient],
        readers: Sequence[ClickHouseClient],
        *,
        table_count: int,
        part_count: int,
        ttl_seconds: int,
        insert_size: int,
        trace: TextIO,
        run_index: int = 0,
    ) -> None:
        super().__init__(writers, readers, table_count, COLUMN_COUNT, ttl_seconds, insert_size)
        counts = make_zipf_counts(table_count, part_count, 1) if part_count else [0] * table_count
        if counts[0] > LEDGER_PARTITION:
            raise ValueError(f"the largest table has {counts[0]} parts, over {LEDGER_PARTITION}")
        self._history_counts = dict(zip((one.name for one in self.tables), counts, strict=True))
        self._ledger_numbers = defaultdict[str, Iterator[int]](
            lambda: itertools.count(run_index * LEDGER_INSERTS_PER_RUN)
        )
        self._trace, self._audited_count = trace, 0
        for table in self.tables:
            table.next_id += run_index * PARTITIONS_PER_RUN * self._partition_row_count

    def write_record(self, record: Record) -> None:
        with self._lock:
            print(json.dumps(record), file=self._trace, flush=True)

    def fill_history(self) -> None:
        def insert_parts(table: Table, first_partition: int) -> None:
            count = min(PARTITIONS_PER_INSERT, self._history_counts[table.name] - first_partition)
            table.writer.run_query(
                f"INSERT INTO {table.name} SELECT {table.first_id} + number % {ROWS_PER_PART}"
                f" + intDiv(number, {ROWS_PER_PART}) * {self._partition_row_count} AS id,"
                f" {self.shape.format_values()}"
                f" FROM numbers({first_partition * ROWS_PER_PART}, {count * ROWS_PER_PART})"
            )

        def fill_writer(writer: ClickHouseClient) -> None:
            batches = [
                (table, partition)
                for table in self.tables
                if table.writer is writer
                for partition in range(0, self._history_counts[table.name], PARTITIONS_PER_INSERT)
            ]
            with self._trace_operation("fill", server=writer.url):
                map_in_parallel(
                    lambda batch: insert_parts(*batch),
                    batches,
                    thread_count=FILL_THREADS_PER_WRITER,
                )

        map_in_parallel(fill_writer, self.writers)

    def insert_part(self) -> None:
        insert = self._allocate_insert()
        with self._trace_operation("insert", table=insert.table.name):
            self._run_insert(insert)

    def insert_ledger_rows(self) -> None:
        table = self._choose_table()
        with self._lock:
            number = next(self._ledger_numbers[table.name])
        first_id = self._get_ledger_id(table) + number * LEDGER_INSERT.row_count
        with self._trace_operation("ledger", table=table.name, first_id=first_id):
            LEDGER_INSERT.insert_rows(table.writer, table.name, first_id)

    def query_recent_rows(self) -> None:
        with self._trace_operation("query"):
            super().query_recent_rows()

    def query_history(self) -> None:
        table = self._choose_table()
        partition = self._generator.randrange(self._history_counts[table.name])
        first_id = table.first_id + partition * self._partition_row_count
        with self._trace_operation("history", table=table.name):
            [counts] = self._generator.choice(self.readers).run_query(
                f"SELECT count(), countIf({IS_RIGHT_ROW}) FROM {table.name}"
                f" WHERE id >= {first_id} AND id < {first_id + self._partition_row_count}"
            )
            if [*map(int, counts)] != [ROWS_PER_PART] * 2:
                raise AssertionError(f"table={table.name} {partition=} has {counts=}")

    def audit_next_insert(self) -> None:
        """Requires the next acknowledged insert, AUDIT_DELAY_SECONDS after its start."""
        with self._lock:
            if self._audited_count == len(self._acknowledged_inserts):
                return
            insert = self._acknowledged_inserts[self._audited_count]
            self._audited_count += 1
        sleep_until(insert.start_time + AUDIT_DELAY_SECONDS)
        reader = self._generator.choice(self.readers)
        query = (reader, insert, insert.first_id, min(QUERY_ROW_COUNT, self.shape.row_count))
        with self._trace_operation("audit", table=insert.table.name) as record:
            record["is_present"] = bool(
                self._count_verified_rows(*query)
                or self._count_verified_rows(*query, is_consistent=True)
            )

    def measure_visibility(self, servers: Sequence[ClickHouseClient]) -> None:
        """Records the seconds from the next acknowledgement until each server has loaded its part.

        The query reads only the parts' minmax indexes. The next insert must be its table's newest.
        """

        def find_new_insert() -> Insert | None:
            insert = self._recent_inserts[-1] if self._recent_inserts else None
            if insert and insert is not examined_inserts[-1]:
                examined_inserts.append(insert)
                if insert.first_id + self.shape.row_count == insert.table.next_id:
                    return insert
            return None

        def measure_server(server: ClickHouseClient) -> float | None:
            while not self._may_have_expired(insert):
                try:
                    if int(server.run_query(query, self._ttl_seconds)[0][0]) >= insert.first_id:
                        return round(time.monotonic() - start_time, 3)
                except ClickHouseError:
                    time.sleep(1)
                # The polls must not be the load of a reader that is behind.
                time.sleep(max(VISIBILITY_POLL_SECONDS, (time.monotonic() - start_time) / 10))
            return None

        examined_inserts = [self._recent_inserts[-1] if self._recent_inserts else None]
        try:
            insert = wait_until(find_new_insert, "an insert succeeds", timeout=2, interval=0.002)
        except TimeoutError:
            return
        start_time, partition = time.monotonic(), insert.first_id // self._partition_row_count
        query = f"SELECT max(id) FROM {insert.table.name} WHERE _partition_id = '{partition}'"
        with self._trace_operation("visibility", table=insert.table.name) as record:
            record["lags"] = map_in_parallel(measure_server, servers, thread_count=len(servers))

    def verify_permanent_rows(self, server: ClickHouseClient, records: Sequence[Record]) -> None:
        """Requires the whole history, each acknowledged ledger insert of `records`, and no ledger
        insert that is incomplete, duplicated or not in `records`. `server` is a SQL endpoint."""

        def verify_table(table: Table) -> None:
            inserts = [one for one in ledger_records if one["table"] == table.name]
            expected_ids = {one["first_id"] for one in inserts if "error" not in one}
            row_count, ledger_id = LEDGER_INSERT.row_count, self._get_ledger_id(table)
            rows = server.run_query(
                f"SELECT if(id < {ledger_id}, 0, id - (id - {ledger_id}) % {row_count})"
                f" AS first_id, count(), uniqExactIf(id, {IS_RIGHT_ROW}) FROM {table.name}"
                f" WHERE id < {table.first_expiring_id} GROUP BY first_id",
                settings={"select_sequential_consistency": 1},
            )
            counts = {int(row[0]): (int(row[1]), int(row[2])) for row in rows}
            history_counts = counts.pop(0, (0, 0))
            if (
                history_counts != (self._history_counts[table.name] * ROWS_PER_PART,) * 2
                or not expected_ids <= counts.keys() <= {one["first_id"] for one in inserts}
                or set(counts.values()) - {(row_count, row_count)}
            ):
                raise AssertionError(
                    f"table={table.name} has {history_counts=} and {counts=}, {expected_ids=}"
                )

        ledger_records = [record for record in records if record["kind"] == "ledger"]
        with self._trace_operation("verification", server=server.url):
            map_in_parallel(verify_table, self.tables, thread_count=4)

    def _choose_table(self) -> Table:
        [rank] = self._generator.choices(range(len(self._weights)), cum_weights=self._weights)
        return self.tables[rank * len(self.writers) + self._generator.randrange(len(self.writers))]

    def _get_ledger_id(self, table: Table) -> int:
        return table.first_id + LEDGER_PARTITION * self._partition_row_count

    @contextmanager
    def _trace_operation(self, kind: str, **fields: object) -> Iterator[Record]:
        record: Record = {"kind": kind, "time": round(time.time(), 3), **fields}
        try:
            yield record
        except ClickHouseError as error:
            record["error"] = str(error)[:300]
            raise
        except AssertionError as error:
            record["wrong_answer"] = str(error)
            print(f"wrong answer: {record}", flush=True)
            raise
        finally:
            self.write_record(record | {"seconds": round(time.time() - record["time"], 3)})
