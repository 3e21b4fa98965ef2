"""The mission's load on other machines. The caller starts the servers, and injects the faults.

`fill` creates the tables with their history. `run` inserts and queries through the readers' SQL
endpoints. `verify` then checks every permanent row on every reader. Each appends its operations to
--trace, for summarize_mission.py. $AWS_SECRET_ACCESS_KEY is the emulator's secret.
"""

import argparse
import json
import os
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TextIO

from common.fleet import repeat_in_background
from common.reports import print_report
from database.arrivals import Operation, Sample, run_arrivals
from database.load_balancer import LoadBalancer, monitor_endpoints
from database.mission_load import MissionLoad
from database.phases import measure_steady_state

from harness import EmulatorControl, map_in_parallel
from harness.clickhouse import ClickHouseClient, ClickHouseError

AUDIT_THREAD_COUNT = 128
STATISTICS_INTERVAL_SECONDS = 2


def create_load(
    writers: Sequence[ClickHouseClient],
    readers: Sequence[ClickHouseClient],
    trace: TextIO,
    options: argparse.Namespace,
) -> MissionLoad:
    return MissionLoad(
        writers,
        readers,
        table_count=options.tables,
        part_count=options.parts,
        ttl_seconds=options.ttl,
        insert_size=options.insert_size,
        trace=trace,
        run_index=options.run_index,
    )


def list_clients(hosts: Sequence[str], port: int) -> list[ClickHouseClient]:
    return [ClickHouseClient(f"http://{host}:{port}") for host in hosts]


def fill_tables(trace: TextIO, options: argparse.Namespace) -> None:
    load = create_load(list_clients(options.writers, options.clickhouse_port), [], trace, options)
    load.create_tables()
    load.fill_history()


def run_load(trace: TextIO, options: argparse.Namespace) -> None:
    emulator = EmulatorControl(options.emulator, os.environ["AWS_SECRET_ACCESS_KEY"])
    servers = list_clients(options.readers, options.clickhouse_port)
    samples: list[Sample] = []

    def record_statistics() -> None:
        statistics = emulator.get_statistics()
        del statistics["by_access_key"]
        load.write_record({"kind": "store", "time": round(time.time(), 3), **statistics})

    def audit_insert() -> None:
        with suppress(ClickHouseError):
            load.audit_next_insert()

    with ExitStack() as stack:
        urls = [f"http://{host}:{options.sql_port}" for host in options.readers]
        endpoints = stack.enter_context(monitor_endpoints(urls))
        # A query of the object that has run an insert would require that insert's rows.
        writers = [LoadBalancer(endpoints)] * len(options.writers)
        load = create_load(writers, [LoadBalancer(endpoints)], trace, options)
        arrivals: dict[str, tuple[Operation, float]] = {
            "insert": (load.insert_part, options.rate * 1e6 / load.shape.get_insert_size()),
            "ledger": (load.insert_ledger_rows, options.ledger_rate),
            "query": (load.query_recent_rows, options.query_rate),
            "history": (load.query_history, options.history_rate),
            "visibility": (lambda: load.measure_visibility(servers), options.visibility_rate),
        }
        operations = {kind: operation for kind, (operation, _) in arrivals.items()}
        rates = {kind: rate for kind, (_, rate) in arrivals.items()}
        stack.enter_context(repeat_in_background(record_statistics, STATISTICS_INTERVAL_SECONDS))
        stack.enter_context(repeat_in_background(audit_insert, 0.5, AUDIT_THREAD_COUNT))
        stack.enter_context(run_arrivals(operations, rates, samples))
        with suppress(KeyboardInterrupt):
            for _ in range(options.intervals):
                report = measure_steady_state(samples, emulator, options.duration)
                bucket_gb = emulator.get_statistics()["stored_bytes"] / 1e9
                print_report(f"until {time.time():.0f}", report, bucket_gb=bucket_gb)


def verify_readers(trace: TextIO, options: argparse.Namespace) -> None:
    records = [json.loads(line) for line in options.trace.read_text().splitlines()]
    load = create_load(list_clients(options.writers, options.clickhouse_port), [], trace, options)
    endpoints = list_clients(options.readers, options.sql_port)
    map_in_parallel(lambda endpoint: load.verify_permanent_rows(endpoint, records), endpoints)
    insert_count = sum(one["kind"] == "ledger" and "error" not in one for one in records)
    print_report("verified", reader_count=len(endpoints), ledger_insert_count=insert_count)


COMMANDS = {"fill": fill_tables, "run": run_load, "verify": verify_readers}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=COMMANDS)
    parser.add_argument("--emulator", metavar="URL", required=True)
    parser.add_argument("--writers", metavar="HOST", nargs="+", required=True)
    parser.add_argument("--readers", metavar="HOST", nargs="+", required=True)
    parser.add_argument("--clickhouse-port", type=int, default=8123)
    parser.add_argument("--sql-port", type=int, default=8124)
    parser.add_argument("--trace", type=Path, required=True, help="a file of JSON lines")
    parser.add_argument("--tables", type=int, default=1000)
    parser.add_argument("--parts", type=int, default=100_000, help="of the history")
    parser.add_argument("--insert-size", type=int, default=60_000_000, help="in bytes")
    parser.add_argument("--ttl", type=int, default=45, help="of a row, in seconds")
    run = parser.add_argument_group("run", "SIGINT ends it. All rates are open loop.")
    run.add_argument("--run-index", type=int, default=0, help="0 to 15, different for each run")
    run.add_argument("--rate", type=float, default=2000, help="of large inserts, in MB/s")
    run.add_argument("--ledger-rate", type=float, default=5, help="small inserts per second")
    run.add_argument("--query-rate", type=float, default=20, help="of recent rows, per second")
    run.add_argument("--history-rate", type=float, default=10, help="queries per second")
    run.add_argument("--visibility-rate", type=float, default=0.5, help="probes per second")
    run.add_argument("--intervals", type=int, default=10)
    run.add_argument("--duration", type=float, default=60, help="of an interval, in seconds")
    options = parser.parse_args()
    with options.trace.open("a") as trace:
        COMMANDS[options.command](trace, options)


if __name__ == "__main__":
    main()
