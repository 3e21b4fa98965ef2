"""Usage: generate_data.py OUTPUT_DIRECTORY

Writes the demo's Parquet parts to OUTPUT_DIRECTORY/{inserted,merged}/TABLE/PART/.
"""

import sys
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

TABLES = ["clicks", "orders", "payments", "sessions"]
PARTS_PER_TABLE = 12
COUNTRIES = ["BR", "CN", "DE", "FR", "IN", "JP", "NG", "US"]


def generate_rows(generator: numpy.random.Generator) -> pyarrow.Table:
    row_count = min(int(generator.lognormal(9.2, 1.1)), 150_000)
    milliseconds = 1_800_000_000_000 + generator.integers(1, 50, row_count).cumsum()
    return pyarrow.table(
        {
            "time": pyarrow.array(milliseconds, pyarrow.timestamp("ms")),
            "user_id": generator.integers(0, 2**40, row_count),
            "country": generator.choice(COUNTRIES, row_count),
            "amount": generator.lognormal(3, 1, row_count),
        }
    )


def write_part(directory: Path, rows: pyarrow.Table) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    pyarrow.parquet.write_table(rows, directory / "data.parquet", compression="zstd")
    (directory / "count.txt").write_text(str(rows.num_rows))


def generate_parts(output_directory: Path) -> None:
    generator = numpy.random.default_rng(1)
    for table in TABLES:
        parts = [generate_rows(generator) for _ in range(PARTS_PER_TABLE)]
        for number, rows in enumerate(parts, start=1):
            write_part(output_directory / "inserted" / table / f"all_{number}_{number}_0", rows)
        merged_rows = pyarrow.concat_tables(parts).sort_by("time")
        write_part(output_directory / "merged" / table / f"all_1_{PARTS_PER_TABLE}_1", merged_rows)


if __name__ == "__main__":
    generate_parts(Path(sys.argv[1]))
