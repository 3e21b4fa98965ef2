"""A server's start with many parts, on the disk that it had before."""

import time

from common.measurement import Report, get_peak_memory_mib
from common.reports import sum_cpu_seconds

from database.shapes import Shape
from database.storage_variants import StorageVariant, start_variants, suspend_latency
from harness import map_in_parallel, wait_until
from harness.clickhouse_fleet import Fleet, Server

PARTITION_COUNT = 100
SHAPE = Shape(10, 1000)
TABLE_CLAUSES = (
    f"PARTITION BY id % {PARTITION_COUNT} SETTINGS max_bytes_to_merge_at_max_space_in_pool=1"
)
START_TIMEOUT_SECONDS = 600
# Each INSERT keeps about 1,000 files open.
FILL_THREAD_COUNT = 12


def measure_warm_start(fleet: Fleet, scale: float) -> dict[str, Report]:
    """Until a server counts the rows of 1,000 tables of 100 distinct parts that it wrote."""
    table_count = round(1000 * scale)
    query = "SELECT sum(total_rows) FROM system.tables WHERE database = 'd'"

    def measure_variant(variant: StorageVariant) -> Report:
        server = variant.server
        server.start_timeout = START_TIMEOUT_SECONDS

        def fill_table(index: int) -> None:
            SHAPE.create_table(server, f"d.t{index}", TABLE_CLAUSES)
            SHAPE.insert_rows(server, f"d.t{index}", index * SHAPE.row_count)

        with suspend_latency(fleet.cluster.emulator):
            map_in_parallel(fill_table, range(table_count), thread_count=FILL_THREAD_COUNT)
        (server.stop_with_member if isinstance(server, Server) else server.kill)()
        initial_count, start_time = variant.count_requests("GET"), time.monotonic()
        (server.restart_with_member if isinstance(server, Server) else server.restart)()
        wait_until(
            lambda: server.fetch_value(query) == table_count * SHAPE.row_count,
            "every table is loaded",
        )
        report = {
            "seconds": time.monotonic() - start_time,
            "get_count": variant.count_requests("GET") - initial_count,
            "clickhouse_cpu_s": sum_cpu_seconds([server]),
        }
        if isinstance(server, Server):
            report["member_cpu_s"] = sum_cpu_seconds([server.member])
            report["member_peak_mib"] = get_peak_memory_mib(server.member)
        SHAPE.verify_rows(server, "d.t0", 1)
        server.kill()
        return report

    with start_variants(fleet, "pool", "local") as variants:
        return {variant.name: measure_variant(variant) for variant in variants}
