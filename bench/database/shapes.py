"""Tables whose every value is an incompressible function of its row's id."""

from dataclasses import dataclass

from harness.clickhouse import ClickHouseClient


@dataclass(frozen=True)
class Shape:
    column_count: int
    row_count: int
    """Of one insert."""

    def get_insert_size(self) -> int:
        """The approximate size in bytes of an insert's part."""
        return 4 * self.column_count * self.row_count

    def format_columns(self) -> str:
        return "id UInt64" + "".join(f", c{index} UInt32" for index in range(1, self.column_count))

    def format_values(self) -> str:
        """The expressions of the columns after `id`."""
        indexes = range(1, self.column_count)
        return ", ".join(f"{format_value(index)} AS c{index}" for index in indexes)

    def create_table(self, server: ClickHouseClient, table: str, settings: str = "") -> None:
        server.run_query(f"CREATE TABLE {table} ({self.format_columns()}) ORDER BY id {settings}")

    def insert_rows(
        self, server: ClickHouseClient, table: str, first_id: int, *, has_token: bool = False
    ) -> None:
        """Writes one part for each partition. With `has_token`, a retry can be deduplicated."""
        token = f", insert_deduplication_token = '{first_id}'" if has_token else ""
        server.run_query(
            f"INSERT INTO {table} {self._select_rows(first_id, self.row_count)}"
            f" SETTINGS min_insert_block_size_rows = {self.row_count}{token}"
        )

    def verify_rows(
        self, server: ClickHouseClient, table: str, insert_count: int, condition: str = "1"
    ) -> None:
        """`condition` selects the inserted rows that have not been deleted."""
        checksum = "SELECT count(), sum(cityHash64(*)) FROM"
        source = self._select_rows(0, insert_count * self.row_count)
        expected = server.run_query(f"{checksum} ({source}) WHERE {condition}")
        if (actual := server.run_query(f"{checksum} {table}")) != expected:
            raise AssertionError(f"table={table}: expected={expected}, actual={actual}")

    def _select_rows(self, first_id: int, row_count: int) -> str:
        return f"SELECT number AS id, {self.format_values()} FROM numbers({first_id}, {row_count})"


def format_value(column_index: int) -> str:
    return f"toUInt32(intHash64(id * 128 + {column_index}))"


SHAPES = {"44kb": Shape(10, 1000), "2mb": Shape(10, 50_000), "39mb": Shape(100, 100_000)}
