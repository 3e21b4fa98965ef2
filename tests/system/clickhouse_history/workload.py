"""The clients of one table."""

import itertools
import time
from collections import Counter

from clickhouse_checks import wait_for_result
from clickhouse_history.model import Step, TableHistory, ViolationError, fetch_state
from harness.clickhouse import ClickHouseError

PARTITION_COUNT = 3
RETRY_TIMEOUT_SECONDS = 120
# Their product is a sparse part's least lifetime, which spans several rounds of the collector.
MAX_SPARSE_PART_COUNT = 10
SPARSE_PART_INTERVAL_SECONDS = 1


class TableWriter:
    """Sends one statement at a time, and repeats it until it is acknowledged."""

    MIN_WIDE_PART_SIZE = 1_000_000
    ROW_COUNTS = (1, 100, 100, 100, 50_000)

    def __init__(self, run, index, generator):
        self.table = f"d.t{index}"
        self.history = TableHistory(self.table)
        self.statement_counts = Counter()
        self._run = run
        self._source_table = f"{self.table}_source"
        self._is_deduplicating = index % 2 == 1
        # In ClickHouse 26.7, on a local disk too, a column reads as zeros if it is renamed during
        # a merge. So a table has either renames or background merges.
        self._has_renames = index % 3 == 2
        self._generator = generator
        self._ids = itertools.count(1)
        self._column = "value_0"

    def create_tables(self):
        for table in [self.table, self._source_table]:
            self._run.writer.run_query(
                f"CREATE TABLE {table} (p UInt8, batch_id UInt32, {self._column} UInt32,"
                " filler UInt64) ENGINE = MergeTree PARTITION BY p ORDER BY batch_id SETTINGS"
                f" non_replicated_deduplication_window = {100 * self._is_deduplicating},"
                f" min_bytes_for_wide_part = {self.MIN_WIDE_PART_SIZE},"
                f" max_bytes_to_merge_at_max_space_in_pool = {1 if self._has_renames else 2**30}"
            )

    def run_random_statement(self):
        weights = {
            self._insert_batch: 12,
            self._merge_parts: 1,
            self._update_partition: 1,
            self._delete_batch: 1,
            self._rename_column: 4 * self._has_renames,
            self._drop_partition: 1,
            self._replace_partition: 1,
            self._detach_and_attach_partition: 1,
        }
        [function] = self._generator.choices(list(weights), list(weights.values()))
        function(self._generator.randrange(PARTITION_COUNT))
        self.statement_counts[function.__name__.lstrip("_")] += 1

    def get_state(self):
        return self.history.steps[-1].after

    def _insert_batch(self, partition):
        batch, statement = self._make_insert(self.table, partition)
        self._apply(statement, [*self.get_state(), batch])

    def _merge_parts(self, partition):
        self._apply(f"OPTIMIZE TABLE {self.table} PARTITION {partition} FINAL", self.get_state())

    def _update_partition(self, partition):
        value = next(self._ids)
        self._apply(
            f"ALTER TABLE {self.table} UPDATE {self._column} = {value} WHERE p = {partition}"
            " SETTINGS mutations_sync = 1",
            [
                (p, batch_id, row_count, value * row_count if p == partition else value_sum)
                for p, batch_id, row_count, value_sum in self.get_state()
            ],
            is_atomic=False,
        )

    def _delete_batch(self, partition):
        for batch in [batch for batch in self.get_state() if batch[0] == partition][:1]:
            statement = f"DELETE FROM {self.table} WHERE batch_id = {batch[1]}"
            self._apply(statement, set(self.get_state()) - {batch})

    def _rename_column(self, _):
        old_column, self._column = self._column, f"value_{next(self._ids)}"
        for table in [self.table, self._source_table]:
            self._apply(
                f"ALTER TABLE {table} RENAME COLUMN IF EXISTS {old_column} TO {self._column}",
                self.get_state(),
            )

    def _drop_partition(self, partition):
        statement = f"ALTER TABLE {self.table} DROP PARTITION {partition}"
        self._apply(statement, self._exclude_partition(partition))

    def _replace_partition(self, partition):
        self._apply(f"TRUNCATE TABLE {self._source_table}", self.get_state())
        batches = []
        for _ in range(self._generator.randint(1, 2)):
            batch, statement = self._make_insert(self._source_table, partition)
            self._apply(statement, self.get_state())
            batches.append(batch)
        self._apply(
            f"ALTER TABLE {self.table} REPLACE PARTITION {partition} FROM {self._source_table}",
            [*self._exclude_partition(partition), *batches],
        )

    def _detach_and_attach_partition(self, partition):
        state, prefix = self.get_state(), f"ALTER TABLE {self.table}"
        self._apply(f"{prefix} DETACH PARTITION {partition}", self._exclude_partition(partition))
        # On a local disk too, an interrupted DETACH leaves extra copies, and an interrupted ATTACH
        # leaves parts that it cannot be repeated for.
        if self.history.steps[-1].is_atomic:
            with self._run.fault_lock:
                self._apply(f"{prefix} ATTACH PARTITION {partition}", state, is_atomic=False)
        else:
            statement = f"{prefix} DROP DETACHED PARTITION ALL SETTINGS allow_drop_detached = 1"
            self._apply(statement, self.get_state())

    def _exclude_partition(self, partition):
        return [batch for batch in self.get_state() if batch[0] != partition]

    def _make_insert(self, table, partition):
        """Returns a batch, and a statement that can be repeated without duplicating it."""
        batch_id, row_count = next(self._ids), self._generator.choice(self.ROW_COUNTS)
        statement = (
            f"INSERT INTO {table} SETTINGS insert_deduplication_token = '{batch_id}'"
            f" SELECT {partition}, {batch_id}, {batch_id}, cityHash64(number, {batch_id})"
            f" FROM numbers({row_count})"
        )
        if not self._is_deduplicating:
            statement += f" WHERE (SELECT count() FROM {table} WHERE batch_id = {batch_id}) = 0"
        return (partition, batch_id, row_count, batch_id * row_count), statement

    def _apply(self, statement, batches, is_atomic=True):
        step = Step(statement, self.get_state(), tuple(sorted(batches)), is_atomic)
        self.history.steps.append(step)

        def send_statement(server):
            try:
                if not step.is_atomic:
                    self._wait_for_mutations(server)
                server.run_query(statement)
            except ClickHouseError:
                step.is_atomic = False
                self.statement_counts["failed_attempts"] += 1
                raise

        self._retry(send_statement)
        state = self._retry(lambda server: fetch_state(server, self.table))
        if state != step.after:
            raise ViolationError(f"after {statement}: expected={step.after}, actual={state}")

    def _wait_for_mutations(self, server):
        """ClickHouse refuses to repeat a RENAME while the mutation of its first attempt runs."""
        query = (
            "SELECT command, parts_to_do_names, latest_fail_reason FROM system.mutations"
            f" WHERE NOT is_done AND 'd.' || table IN ('{self.table}', '{self._source_table}')"
        )
        wait_for_result(lambda: server.run_query(query) if server is self._run.writer else [], [])

    def _retry(self, function):
        """Returns function(writer). It may fail only if a fault has hit the writer meanwhile."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            start_time, server = time.monotonic(), self._run.writer
            try:
                return function(server)
            except ClickHouseError:
                if not self._run.was_disrupted(server, start_time) or start_time > deadline:
                    raise
            time.sleep(0.05)


class SparseBlobWriter(TableWriter):
    """Keeps the repacker working: a mutation links only the small columns of each part's blob."""

    MIN_WIDE_PART_SIZE = 0
    ROW_COUNTS = (100_000,)

    def run_random_statement(self):
        # Each part has its own partition, so that no merge rewrites it.
        partition = next(self._ids)
        self._insert_batch(partition)
        self._apply(
            f"ALTER TABLE {self.table} UPDATE filler = 0 IN PARTITION {partition} WHERE 1"
            " SETTINGS mutations_sync = 1",
            self.get_state(),
        )
        if len(self.get_state()) > MAX_SPARSE_PART_COUNT:
            self._drop_partition(self.get_state()[0][0])
        time.sleep(SPARSE_PART_INTERVAL_SECONDS)


class TableReader:
    """Requires that each answer of `server` is a state of the table, and no older than the last."""

    def __init__(self, run, server, history):
        self.answer_count = 0
        self._run = run
        self._server = server
        self._history = history
        self._step_index = 0

    def check_answer(self):
        time.sleep(0.01)
        start_time = time.monotonic()
        try:
            state = fetch_state(self._server, self._history.table)
        except ClickHouseError:
            if self._run.was_disrupted(self._server, start_time):
                return
            raise
        try:
            self._step_index = self._history.find_step(state, self._step_index)
        except ViolationError as error:
            raise ViolationError(f"at {time.strftime('%T')} on {self._server}: {error}") from None
        self.answer_count += 1
