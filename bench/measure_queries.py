"""Verified queries of each table's newest insert, on one reader of a running `measure_mission.py`.

One process cannot saturate hundreds of readers, so start one beside each. It waits for the tables,
queries at --rate, and then as fast as the reader answers. That load needs a --ttl longer than
the run, --parts 0 and --ledger-rate 0.
"""

import argparse
import random
import time
from contextlib import AbstractContextManager

from common.fleet import repeat_in_background
from common.reports import print_report
from database.arrivals import (
    Sample,
    make_zipf_weights,
    run_arrivals,
    summarize_samples,
    time_operation,
)
from database.sustained_load import IS_RIGHT_ROW, count_tables

from harness import wait_until
from harness.clickhouse import ClickHouseClient

CLOSED_LOOP_CLIENT_COUNT = 2


def verify_newest_insert(server: ClickHouseClient, table: str, row_count: int) -> None:
    [[last_id, count, right_count]] = server.run_query(
        f"SELECT (SELECT max(id) FROM {table}) AS last_id, count(), countIf({IS_RIGHT_ROW})"
        f" FROM {table} WHERE id > last_id - {row_count} AND id <= last_id"
    )
    if right_count != count or (last_id > 0 and count != row_count):
        raise AssertionError(f"{table=} has {count=} {right_count=} up to {last_id=}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="of the reader's ClickHouse")
    parser.add_argument("--tables", type=int, required=True)
    parser.add_argument("--insert-rows", type=int, required=True, help="rows in each insert")
    parser.add_argument("--rate", type=float, default=10, help="per second, open loop")
    parser.add_argument("--duration", type=float, default=55, help="of each phase, in seconds")
    options = parser.parse_args()
    server, weights = ClickHouseClient(options.url), make_zipf_weights(options.tables)
    samples: list[Sample] = []

    def run_query() -> None:
        [index] = random.choices(range(options.tables), cum_weights=weights)
        verify_newest_insert(server, f"d.t{index}", options.insert_rows)

    def time_query() -> None:
        samples.append(time_operation("query", run_query, time.monotonic()))

    def measure_phase(label: str, load: AbstractContextManager[None]) -> None:
        samples.clear()
        start_time = time.monotonic()
        with load:
            time.sleep(options.duration)
        rate = sum(sample.is_success for sample in samples) / (time.monotonic() - start_time)
        print_report(label, {"queries_per_s": rate, **summarize_samples(samples)})

    wait_until(lambda: count_tables(server) == options.tables, "the reader has every table")
    measure_phase("open loop", run_arrivals({"query": run_query}, {"query": options.rate}, samples))
    measure_phase("closed loop", repeat_in_background(time_query, 0, CLOSED_LOOP_CLIENT_COUNT))


if __name__ == "__main__":
    main()
