"""Counts the store's requests for the catalog, and prints a line for each scenario.

Four writers create tables at once, up to each count of --tables. After the first count, one of
them is killed and replaced. The requests are those in the emulator's log.
"""

import argparse
import contextlib
import re
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from common.reports import print_report
from database.storage_variants import time_call

from harness import Cluster, map_in_parallel, wait_until
from harness.clickhouse_fleet import Fleet
from harness.member import Member

CATALOG_KEY = "pool/pool/catalog"
WRITER_COUNT = 4
REQUEST_PATTERN = re.compile(
    r'arrival=(\S+) seconds=(\S+) access_key="(.*?)" (\S+) key="(.*?)" .* status=(\d+)'
)


@dataclass(frozen=True)
class Request:
    start_time: float
    end_time: float
    member: str
    method: str
    key: str
    status: int


@contextlib.contextmanager
def record_requests(cluster: Cluster) -> Iterator[list[Request]]:
    """Fills the list when the block ends."""
    offset = len(cluster.emulator.read_log())
    requests: list[Request] = []
    yield requests
    for match in REQUEST_PATTERN.finditer(cluster.emulator.read_log(), offset):
        arrival, seconds, member, method, key, status = match.groups()
        end_time = float(arrival) + float(seconds)
        requests.append(Request(float(arrival), end_time, member, method, key, int(status)))


def count_catalog_requests(requests: list[Request]) -> dict[str, int]:
    selected = [request for request in requests if request.key == CATALOG_KEY]
    puts = [request for request in selected if "put" in request.method.lower()]
    return {
        "catalog_gets": len(selected) - len(puts),
        "catalog_puts": len(puts),
        "failed_catalog_puts": sum(request.status != 200 for request in puts),
    }


def count_round_trips(requests: list[Request]) -> int:
    """Returns the length of the longest chain of requests, each of which follows the previous."""
    count, end_time = 0, 0.0
    for request in sorted(requests, key=lambda request: request.end_time):
        if request.start_time >= end_time:
            count, end_time = count + 1, request.end_time
    return count


def summarize_latencies(seconds: list[float]) -> list[int]:
    """Returns p50, p99 and the maximum, in milliseconds."""
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    return [round(1000 * value) for value in (percentiles[49], percentiles[98], max(seconds))]


def measure_creation(
    cluster: Cluster, create_table: Callable[[int], object], indexes: range, client_count: int
) -> None:
    start_time = time.monotonic()
    with record_requests(cluster) as requests:
        latencies = map_in_parallel(
            lambda index: time_call(create_table, index), indexes, thread_count=client_count
        )
    print_report(
        "creation",
        tables=[indexes.start, indexes.stop],
        clients=client_count,
        seconds=round(time.monotonic() - start_time, 1),
        latency_ms=summarize_latencies(latencies),
        catalog_bytes=cluster.store.list_objects(CATALOG_KEY)[CATALOG_KEY],
        **count_catalog_requests(requests),
    )


def measure_failover(cluster: Cluster, old: Member, new: Member, table_count: int) -> None:
    wait_until(lambda: len(new.client.list_tables()) >= table_count, "the follower has each table")
    old.wait_for_successor()
    table = old.client.list_tables()[-1].name
    with record_requests(cluster) as requests:
        old.kill()
        seconds = time_call(
            wait_until, lambda: new.client.get_table_access(table).is_writable, "the failover"
        )
    own_requests = [request for request in requests if request.member == new.name]
    print_report(
        "failover",
        tables=sum(entry.writers == [new.name] for entry in new.client.list_catalog()),
        seconds=round(seconds, 2),
        requests=len(own_requests),
        round_trips=count_round_trips(own_requests),
        **count_catalog_requests(requests),
    )


def measure_idle_members(cluster: Cluster, seconds: float) -> None:
    with record_requests(cluster) as requests:
        time.sleep(seconds)
    member_count = sum(member.is_running() for member in cluster.members)
    print_report(
        "idle",
        members=member_count,
        seconds=seconds,
        requests_per_member=round(len(requests) / member_count, 1),
        **count_catalog_requests(requests),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", type=int, nargs="+", default=[5000, 10_000])
    parser.add_argument("--clients", type=int, default=64, help="concurrent, on all writers")
    parser.add_argument("--idle-seconds", type=float, default=30)
    parser.add_argument("--clickhouse", action="store_true", help="CREATE TABLE, not a first part")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), latency="s3", emulator_arguments=["--log-requests"]) as cluster,
        Fleet(cluster) as fleet,
    ):
        if arguments.clickhouse:
            servers, _ = fleet.start_writers_and_readers(WRITER_COUNT, 0)
            writers = [server.member for server in servers]
        else:
            writers, _ = cluster.start_fleet(WRITER_COUNT, 0)
        spare = cluster.start_member("spare", arguments=["--failover-for", writers[0].name])

        def create_table(index: int) -> None:
            name = f"default.events_{index * 2654435761 % 2**32:08x}"
            if arguments.clickhouse:
                statement = f"CREATE TABLE {name} (id UInt64) ORDER BY id"
                servers[index % len(servers)].run_query(statement)
            else:
                writers[index % len(writers)].client.insert_part(name, "part", {"data": b"1"})

        table_count = 0
        for count in arguments.tables:
            measure_creation(cluster, create_table, range(table_count, count), arguments.clients)
            # One client shows the latency of an update that shares no request.
            measure_creation(cluster, create_table, range(count, count + 20), 1)
            if table_count == 0:
                measure_failover(cluster, writers[0], spare, (count + 20) // WRITER_COUNT)
                writers[0] = spare
                if arguments.clickhouse:
                    del servers[0]
            table_count = count + 20
        measure_idle_members(cluster, arguments.idle_seconds)


if __name__ == "__main__":
    main()
