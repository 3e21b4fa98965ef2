"""The phases of the fleet benchmark in which a server is lost or replaced."""

import contextlib
import functools
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from common.measurement import Report

from database.arrivals import Sample, summarize_samples
from database.storage_variants import time_call
from database.traffic import SMALL_INSERT, Table, Traffic
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseClient, ClickHouseError
from harness.clickhouse_fleet import Server
from harness.haproxy import HAProxy

BUSIEST_TABLE_COUNT = 3
ATTEMPT_INTERVAL_SECONDS = 0.1


@contextlib.contextmanager
def cut_off_machine(server: Server) -> Iterator[None]:
    for process in (server.member, server):
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        server.member.resume()
        server.resume()
    wait_until(lambda: server.member.is_ready("read"), f"{server} is ready", interval=1)


def redirect_tables(traffic: Traffic, old: ClickHouseClient, new: ClickHouseClient) -> list[Table]:
    """Returns the tables whose writes now go to `new`, the busiest first."""
    tables = [table for table in traffic.tables if table.writer is old]
    for table in tables:
        table.writer = new
    return tables


def wait_for_insert(traffic: Traffic, table: Table) -> float:
    """Starts inserts without waiting for earlier ones, and returns when the first has succeeded."""
    end_times: list[float] = []

    def try_insert() -> None:
        with contextlib.suppress(ClickHouseError):
            traffic.insert_rows(table, SMALL_INSERT)
            end_times.append(time.monotonic())

    with ThreadPoolExecutor(256) as executor:
        wait_until(
            lambda: bool(end_times) or not executor.submit(try_insert),
            f"table={table.name} accepts an insert",
            interval=ATTEMPT_INTERVAL_SECONDS,
        )
    return min(end_times)


def list_queries(traffic: Traffic, start_time: float, end_time: float) -> list[Sample]:
    return [
        sample
        for sample in traffic.samples
        if sample.kind == "query" and start_time <= sample.start_time < end_time
    ]


def measure_lost_writer(traffic: Traffic, old: Server, new: Server) -> Report:
    """`new` has --failover-for `old`, and is the writer afterwards."""
    with HAProxy([old, new], next(t.name for t in traffic.tables if t.writer is old)) as proxy:
        tables = redirect_tables(traffic, old, proxy.writer)
        old.member.wait_for_successor()
        # As a load balancer would, until `old` is ready again.
        readers, traffic.readers = traffic.readers, [s for s in traffic.readers if s is not old]
        with cut_off_machine(old):
            start_time = time.monotonic()
            end_times = map_in_parallel(
                lambda table: wait_for_insert(traffic, table), tables[:BUSIEST_TABLE_COUNT]
            )
            for table in tables:
                is_ready = functools.partial(new.member.is_ready, f"write={table.name}")
                wait_until(is_ready, f"table={table.name} is writable")
            last_end_time = wait_for_insert(traffic, tables[-1])
            map_in_parallel(lambda table: traffic.insert_rows(table, SMALL_INSERT), tables)
        redirect_tables(traffic, proxy.writer, new)
        traffic.readers = readers
    return {
        "table_count": len(tables),
        "busiest_tables_s": max(end_times) - start_time,
        "all_tables_s": last_end_time - start_time,
    }


def measure_promotion(traffic: Traffic, old: Server, new: Server) -> Report:
    """One client inserts into the busiest table throughout, at whichever server accepts."""
    table = next(table for table in traffic.tables if table.writer is old)
    insert_times = [time.monotonic()]
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(time_call, new.member.client.promote, old.name)
        while not promotion.done() or (promotion.result() and table.writer is old):
            try:
                traffic.insert_rows(table, SMALL_INSERT)
            except ClickHouseError:
                table.writer = new
                wait_for_insert(traffic, table)
            insert_times.append(time.monotonic())
    redirect_tables(traffic, old, new)
    queries = list_queries(traffic, insert_times[0], time.monotonic())
    return {
        "command_s": promotion.result(),
        "max_insert_interval_s": max(end - start for start, end in pairwise(insert_times)),
        "failed_query_count": sum(not query.is_success for query in queries),
    }


def measure_lost_reader(traffic: Traffic, servers: Sequence[Server], seconds: float) -> Report:
    """Sends the queries through HAProxy for `seconds`, and again without the last of `servers`."""
    readers = traffic.readers
    with HAProxy(servers, traffic.tables[0].name) as proxy:
        traffic.readers = [proxy.reader]
        start_time = time.monotonic()
        time.sleep(seconds)
        with cut_off_machine(servers[-1]):
            time.sleep(seconds)
        traffic.readers = readers
        # The pending queries still need HAProxy.
        time.sleep(seconds)
    report: Report = {}
    for index, prefix in enumerate(["before_", "after_"]):
        window_start = start_time + index * seconds
        summary = summarize_samples(list_queries(traffic, window_start, window_start + seconds))
        report |= {prefix + name: value for name, value in summary.items()}
    return report
