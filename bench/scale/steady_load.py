"""Open-loop inserts and verified queries."""

import random
import threading
from collections import Counter
from contextlib import AbstractContextManager

from database.arrivals import Sample, run_arrivals, summarize_samples

from harness import map_in_parallel
from harness.clickhouse import ClickHouse
from scale.counters import Report
from scale.dataset import (
    CURRENT_DAY,
    INVALID_ROW_CONDITION,
    ROWS_PER_PART,
    Dataset,
    fetch_row_counts,
    format_table,
)


class SteadyLoad:
    """A table's share of the statements is its share of the dataset's parts."""

    def __init__(self, dataset: Dataset, writer: ClickHouse, reader: ClickHouse) -> None:
        self.acknowledged_row_counts = fetch_row_counts(writer)
        self.samples: list[Sample] = []
        self._dataset, self._writer, self._reader = dataset, writer, reader
        self._observed_row_counts: Counter[str] = Counter()
        self._lock = threading.Lock()

    def run_statements(self, insert_rate: float, query_rate: float) -> AbstractContextManager[None]:
        """Raises at the end of the block if a query's answer was wrong."""
        operations = {"insert": self._insert_part, "query": self._query_table}
        return run_arrivals(operations, {"insert": insert_rate, "query": query_rate}, self.samples)

    def summarize_samples(self, start_time: float = 0, end_time: float = float("inf")) -> Report:
        """Covers the statements that were scheduled in the interval."""
        samples = [sample for sample in self.samples if start_time <= sample.start_time < end_time]
        return summarize_samples(samples)

    def verify_written_tables(self) -> None:
        """Requires every acknowledged insert, and equal rows on both servers."""

        def verify_table(table: str) -> None:
            query = (
                f"SELECT count(), sumIf(cityHash64(*), day = toDate({CURRENT_DAY})) FROM {table}"
            )
            [expected], [actual] = self._writer.run_query(query), self._reader.run_query(query)
            if actual != expected or int(expected[0]) < self.acknowledged_row_counts[table]:
                raise AssertionError(f"the rows differ: {table=} {expected=} {actual=}")

        map_in_parallel(verify_table, self._dataset.list_written_tables(), thread_count=4)

    def _choose_table_index(self) -> int:
        part_counts = self._dataset.part_counts
        return random.choices(range(len(part_counts)), part_counts)[0]

    def _insert_part(self) -> None:
        table_index = self._choose_table_index()
        self._dataset.insert_part(self._writer, table_index)
        with self._lock:
            self.acknowledged_row_counts[format_table(table_index)] += ROWS_PER_PART

    def _query_table(self) -> None:
        """Reads one historical partition, and the current one, whose rows never decrease."""
        table_index = self._choose_table_index()
        table = format_table(table_index)
        day = random.randrange(self._dataset.part_counts[table_index])
        minimum_row_count = self._observed_row_counts[table]
        [answer] = self._reader.run_query(
            f"SELECT countIf(day = toDate({day})), countIf(day = toDate({CURRENT_DAY})),"
            f" countIf({INVALID_ROW_CONDITION}), count() - uniqExact(id)"
            f" FROM {table} WHERE day IN (toDate({day}), toDate({CURRENT_DAY}))"
        )
        historical_count, current_count, invalid_count, duplicate_count = map(int, answer)
        with self._lock:
            self._observed_row_counts[table] = max(self._observed_row_counts[table], current_count)
        if (
            (historical_count, invalid_count, duplicate_count) != (ROWS_PER_PART, 0, 0)
            or current_count % ROWS_PER_PART
            or current_count < minimum_row_count
        ):
            raise AssertionError(f"wrong answer: {table=} {day=} {answer=} {minimum_row_count=}")
