"""Times planned promotions between two running ClickHouse servers, and prints a JSON line for each.

One client inserts into one table throughout, at whichever server accepts.
"""

import argparse
import contextlib
import itertools
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Fleet, Server


def insert_row(server: Server, table_index: int) -> None:
    server.run_query(f"INSERT INTO d.t{table_index} SETTINGS async_insert = 0 VALUES (1)")


def is_current(server: Server, table_count: int) -> bool:
    status = server.member.client.get_clickhouse_status()
    return status.table_count == table_count and status.pending_table_count == 0


def measure_promotion(old: Server, new: Server, table_count: int) -> dict[str, float]:
    def run_promotion() -> float:
        assert len(new.member.client.promote(old.name).tables) == table_count
        return time.monotonic()

    wait_until(lambda: is_current(new, table_count), "the new writer follows every table")
    insert_row(old, table_count - 1)
    insert_times = [time.monotonic()]
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(run_promotion)
        while not promotion.done():
            for server in (old, new):
                with contextlib.suppress(ClickHouseError):
                    insert_row(server, table_count - 1)
                    insert_times.append(time.monotonic())
    insert_row(new, table_count - 1)
    insert_times.append(time.monotonic())
    map_in_parallel(lambda index: insert_row(new, index), range(table_count))
    intervals = [end - start for start, end in itertools.pairwise(insert_times)]
    return {
        "command_seconds": round(promotion.result() - insert_times[0], 2),
        "max_insert_interval_seconds": round(max(intervals), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", type=int, default=250)
    parser.add_argument("--promotions", type=int, default=4)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), latency="s3") as cluster,
        Fleet(cluster) as fleet,
    ):
        old, new = fleet.start_servers({"first": [], "second": ["first"]})
        old.run_query("CREATE DATABASE d")
        statement = "CREATE TABLE d.t{} (id UInt8) ENGINE = MergeTree ORDER BY id"
        map_in_parallel(old.run_query, map(statement.format, range(arguments.tables)))
        map_in_parallel(lambda index: insert_row(old, index), range(arguments.tables))
        for _ in range(arguments.promotions):
            print(json.dumps(measure_promotion(old, new, arguments.tables)), flush=True)
            old, new = new, old


if __name__ == "__main__":
    main()
