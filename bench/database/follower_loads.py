"""Counts the parts that a follower loads for each statement."""

from common.measurement import Report
from common.reports import Reports, sum_cpu_seconds

from database.storage_variants import suspend_latency
from harness import wait_until
from harness.clickhouse import summarize_table
from harness.clickhouse_fleet import Fleet


def measure_follower_loads(fleet: Fleet, scale: float) -> Reports:
    """What each statement costs a follower, for a table of 1,000 parts in 100 partitions."""
    [writer], [reader] = fleet.start_writers_and_readers(1, 1)
    count_loads = "SELECT sum(value) FROM system.events WHERE event = 'LoadedDataParts'"
    count_empty_parts = "SELECT count() FROM system.parts WHERE active AND rows = 0"

    def wait_for_reader() -> None:
        writer.run_query("SYSTEM START CLEANUP")
        wait_until(lambda: not writer.fetch_value(count_empty_parts), "no empty part", timeout=120)
        # The follower loads this part after all earlier changes.
        writer.run_query("INSERT INTO d.t (id, day) VALUES (0, '2100-01-01')")
        expected = summarize_table(writer, "d.t")
        wait_until(lambda: reader.fetch_value("EXISTS TABLE d.t"), "the reader has the table")
        wait_until(lambda: summarize_table(reader, "d.t") == expected, "equal rows", interval=0.5)

    def measure_statement(command: str) -> Report:
        initial_count = reader.fetch_value(count_loads)
        initial_seconds = sum_cpu_seconds([reader, reader.member])
        writer.run_query(f"ALTER TABLE d.t {command} SETTINGS mutations_sync = 1")
        wait_for_reader()
        return {
            "loaded_parts": reader.fetch_value(count_loads) - initial_count - 1,
            "cpu_seconds": sum_cpu_seconds([reader, reader.member]) - initial_seconds,
        }

    with suspend_latency(fleet.cluster.emulator):
        writer.run_query("CREATE DATABASE d")
        writer.run_query(
            "CREATE TABLE d.t (id UInt64, day Date, value UInt64) PARTITION BY day ORDER BY id"
            " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 1"
        )
        for _ in range(max(2, round(10 * scale))):
            writer.run_query(
                "INSERT INTO d.t SELECT number, toDate('2000-01-01') + number, 0 FROM numbers(100)"
            )
        wait_for_reader()
    return {
        "update": measure_statement("UPDATE value = 1 WHERE 1"),
        "drop_partition": measure_statement("DROP PARTITION '2000-01-01'"),
        "add_column": measure_statement("ADD COLUMN added UInt8"),
    }
