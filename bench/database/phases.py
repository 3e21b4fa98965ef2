"""The phases of the fleet benchmark."""

import time

from common.measurement import Report

from database.arrivals import Sample, run_arrivals, summarize_samples
from database.shapes import Shape
from database.traffic import LARGE_INSERT, SMALL_INSERT, Table, Traffic
from harness import BLOB_PREFIX, EmulatorControl, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Server

SECONDS_PER_MONTH = 30 * 24 * 3600
# A window then has the 200 queries that a p99 needs.
NEW_READER_QUERY_RATE, WINDOW_SECONDS = 40, 5
MAX_WINDOW_COUNT = 24


def try_insert(traffic: Traffic, table: Table, shape: Shape) -> bool:
    """Returns False if the mount refuses the insert, because the store is down or overloaded."""
    try:
        traffic.insert_rows(table, shape)
    except ClickHouseError as error:
        if "Resource temporarily unavailable" not in str(error):
            raise
        return False
    return True


def measure_steady_state(
    samples: list[Sample], emulator: EmulatorControl, seconds: float
) -> Report:
    """The load must be running."""
    initial, start_time = emulator.get_statistics(), time.monotonic()
    first_sample_index = len(samples)
    initial_blob_gets = emulator.get_statistics(BLOB_PREFIX)["requests"]["GET"]
    time.sleep(seconds)
    final_blob_gets = emulator.get_statistics(BLOB_PREFIX)["requests"]["GET"]
    final, seconds = emulator.get_statistics(), time.monotonic() - start_time
    report: Report = {
        "usd_per_month": (final["cost_usd"] - initial["cost_usd"]) / seconds * SECONDS_PER_MONTH,
        "uploaded_mb_per_s": (final["bytes_received"] - initial["bytes_received"]) / seconds / 1e6,
        "downloaded_mb_per_s": (final["bytes_sent"] - initial["bytes_sent"]) / seconds / 1e6,
        "blob_gets_per_s": (final_blob_gets - initial_blob_gets) / seconds,
    }
    for method in ["PUT", "GET"]:
        request_count = final["requests"][method] - initial["requests"][method]
        report[f"{method.lower()}s_per_s"] = request_count / seconds
    samples = samples[first_sample_index:]
    insert_count = sum(sample.kind == "insert" and sample.is_success for sample in samples)
    return report | {"inserts_per_s": insert_count / seconds} | summarize_samples(samples)


def measure_readiness(traffic: Traffic) -> Report:
    """Returns the seconds until every writer has committed a new insert, and until every table on
    every server then counts all acknowledged rows."""
    start_time = time.monotonic()
    map_in_parallel(
        lambda table: wait_until(
            lambda: try_insert(traffic, table, SMALL_INSERT), "an insert succeeds"
        ),
        traffic.tables[: len(traffic.writers)],
    )
    report = {"every_writer_inserts_s": time.monotonic() - start_time}
    map_in_parallel(traffic.wait_for_acknowledged_rows, traffic.readers)
    return report | {"every_table_current_s": time.monotonic() - start_time}


def measure_recovery(
    traffic: Traffic, emulator: EmulatorControl, seconds: float, failure_probability: float
) -> Report:
    with emulator.inject_fault("throttle", probability=failure_probability):
        time.sleep(seconds)
    return measure_readiness(traffic)


def measure_new_reader(traffic: Traffic, server: Server) -> Report:
    """Starts `server` with an empty disk, and queries it once it has every table. `warm_s` ends
    with the first window in which its query p99 is within twice that of the other servers."""
    start_time = time.monotonic()
    server.restart_with_member()
    report = {"started_s": time.monotonic() - start_time}
    traffic.wait_for_acknowledged_rows(server)
    report["every_table_current_s"] = time.monotonic() - start_time
    report["warm_s"] = float("inf")
    operations = {"new": lambda: traffic.verify_recent_rows(traffic.select_table(), server)}
    with run_arrivals(operations, {"new": NEW_READER_QUERY_RATE}, traffic.samples):
        for _ in range(MAX_WINDOW_COUNT):
            first_sample_index = len(traffic.samples)
            time.sleep(WINDOW_SECONDS)
            window = summarize_samples(traffic.samples[first_sample_index:])
            if window["failed_count"] == 0 and window["new_p99_ms"] <= 2 * window["query_p99_ms"]:
                report["warm_s"] = time.monotonic() - start_time
                break
    server.stop_with_member()
    return report | window


def measure_ingest_ceiling(
    traffic: Traffic, emulator: EmulatorControl, seconds: float, client_count: int
) -> Report:
    """Each client inserts 40 MB at a time, into tables in rotation."""
    initial, start_time = emulator.get_statistics(), time.monotonic()

    def run_client(client_index: int) -> int:
        insert_count = 0
        while time.monotonic() < start_time + seconds:
            table_index = (client_index + insert_count * client_count) % len(traffic.tables)
            insert_count += try_insert(traffic, traffic.tables[table_index], LARGE_INSERT)
        return insert_count

    insert_count = sum(map_in_parallel(run_client, range(client_count), thread_count=client_count))
    byte_count = insert_count * LARGE_INSERT.get_insert_size()
    final, seconds = emulator.get_statistics(), time.monotonic() - start_time
    return {
        "inserted_mb_per_s": byte_count / seconds / 1e6,
        "uploaded_mb_per_s": (final["bytes_received"] - initial["bytes_received"]) / seconds / 1e6,
        "usd_per_tb": (final["cost_usd"] - initial["cost_usd"]) / byte_count * 1e12,
    }
