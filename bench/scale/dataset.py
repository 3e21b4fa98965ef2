"""Tables with many small parts, whose values can be verified."""

import itertools
from collections import defaultdict
from dataclasses import dataclass, field

from harness import map_in_parallel
from harness.clickhouse import ClickHouse

ROWS_PER_PART = 10
PARTITIONS_PER_INSERT = 50
# The day number of the partition that receives the inserts after the fill.
CURRENT_DAY = 60_000
# Each INSERT of the fill keeps about 500 files open.
FILL_THREAD_COUNT = 12
_PART_NUMBERS_PER_TABLE = 100_000


def format_table(table_index: int) -> str:
    return f"d.t{table_index}"


def _format_value(column_index: int) -> str:
    return f"toUInt32(intHash64(id * 4096 + {column_index}))"


INVALID_ROW_CONDITION = " OR ".join(f"c{index} != {_format_value(index)}" for index in (0, 1))


def make_zipf_counts(table_count: int, part_count: int, exponent: float) -> list[int]:
    weights = [rank**-exponent for rank in range(1, table_count + 1)]
    parts_per_weight = part_count / sum(weights)
    return [max(1, round(parts_per_weight * weight)) for weight in weights]


@dataclass
class Dataset:
    """Table N has one part of ROWS_PER_PART rows in each of `part_counts[N]` daily partitions."""

    part_counts: list[int]
    column_count: int
    table_settings: str
    _part_numbers: dict[int, "itertools.count[int]"] = field(
        default_factory=lambda: defaultdict(lambda: itertools.count(CURRENT_DAY))
    )

    def get_initial_row_counts(self) -> dict[str, int]:
        counts = enumerate(self.part_counts)
        return {format_table(index): part_count * ROWS_PER_PART for index, part_count in counts}

    def list_written_tables(self) -> list[str]:
        return [format_table(table_index) for table_index in self._part_numbers]

    def create_tables(self, writer: ClickHouse) -> None:
        columns = "".join(f", c{index} UInt32" for index in range(self.column_count))
        settings = f"SETTINGS {self.table_settings}" if self.table_settings else ""
        writer.run_query("CREATE DATABASE d")
        map_in_parallel(
            lambda table_index: writer.run_query(
                f"CREATE TABLE {format_table(table_index)} (id UInt64, day Date{columns})"
                f" PARTITION BY day ORDER BY id {settings}"
            ),
            range(len(self.part_counts)),
        )
        batches = [
            (table_index, first_day, min(PARTITIONS_PER_INSERT, part_count - first_day))
            for table_index, part_count in enumerate(self.part_counts)
            for first_day in range(0, part_count, PARTITIONS_PER_INSERT)
        ]
        # Spreads each table's batches over the whole fill.
        batches.sort(key=lambda batch: (batch[1] + batch[0] % 50) / self.part_counts[batch[0]])
        day = f"toDate(intDiv(number, {ROWS_PER_PART}) % {_PART_NUMBERS_PER_TABLE})"
        map_in_parallel(
            lambda batch: self._insert_rows(writer, *batch, day),
            batches,
            thread_count=FILL_THREAD_COUNT,
        )

    def insert_part(self, writer: ClickHouse, table_index: int) -> None:
        part_number = next(self._part_numbers[table_index])
        self._insert_rows(writer, table_index, part_number, 1, f"toDate({CURRENT_DAY})")

    def _insert_rows(
        self, writer: ClickHouse, table_index: int, first_number: int, part_count: int, day: str
    ) -> None:
        # Distinct ids in each table prevent deduplication.
        first_id = (table_index * _PART_NUMBERS_PER_TABLE + first_number) * ROWS_PER_PART
        names = "".join(f", c{index}" for index in range(self.column_count))
        values = "".join(f", {_format_value(index)}" for index in range(self.column_count))
        writer.run_query(
            f"INSERT INTO {format_table(table_index)} (id, day{names})"
            f" SELECT number AS id, {day}{values}"
            f" FROM numbers({first_id}, {part_count * ROWS_PER_PART})"
        )


def count_rows(server: ClickHouse, table: str) -> int:
    return int(server.fetch_value(f"SELECT count() FROM {table}"))


def fetch_row_counts(server: ClickHouse) -> dict[str, int]:
    """A table that is not loaded has the row count -1."""
    query = "SELECT 'd.' || name, total_rows FROM system.tables WHERE database = 'd'"
    return {name: -1 if count is None else int(count) for name, count in server.run_query(query)}


def has_row_counts(server: ClickHouse, minimum_counts: dict[str, int]) -> bool:
    counts = fetch_row_counts(server)
    return all(counts.get(table, -1) >= count for table, count in minimum_counts.items())
