"""Starts a ClickHouse fleet on a temporary local pool, shows what it does, and keeps it running."""

import argparse
import contextlib
import functools
import signal
import tempfile
import time
from pathlib import Path

from demo.display import format_bytes, print_heading, print_result
from harness import BLOB_PREFIX, Cluster, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Fleet, Server
from harness.haproxy import HAPROXY, HAProxy

REVENUE_QUERY = (
    "SELECT country, sum(amount) FROM shop.orders JOIN shop.customers USING customer_id"
    " GROUP BY ALL ORDER BY ALL"
)


def run_statement(server: Server, statement: str) -> None:
    start_time = time.monotonic()
    server.run_query(statement)
    print_result(f"{server.name}, {(time.monotonic() - start_time) * 1e3:.0f} ms", statement)


def wait_for_revenues(servers: list[Server], expected_total: int) -> None:
    def fetch_current_rows(server: Server) -> str | None:
        with contextlib.suppress(ClickHouseError):
            rows = server.run_query(REVENUE_QUERY)
            if sum(amount for _, amount in rows) == expected_total:
                return ", ".join(f"{country} {amount:,}" for country, amount in rows)
        return None

    for server in servers:
        fetch = functools.partial(fetch_current_rows, server)
        print_result(server.name, wait_until(fetch, f"{server} has the rows"))


def run_tour(fleet: Fleet) -> None:
    print_heading("Two writers create a table each, in one database")
    names = ["writer-0", "writer-1"]
    first, second = (fleet.create_server(name, follow=["writer-*"]) for name in names)
    readers = [
        fleet.create_server(f"reader-{index}", follow=names, arguments=["--failover-for", name])
        for index, name in enumerate(names)
    ]
    map_in_parallel(Server.restart_with_member, fleet.servers)
    for writer in [first, second]:
        run_statement(writer, "CREATE DATABASE IF NOT EXISTS shop")
    run_statement(
        first,
        "CREATE TABLE shop.orders ORDER BY id AS"
        " SELECT number AS id, rand() % 1000 AS customer_id, 10 AS amount FROM numbers(1000000)",
    )
    run_statement(
        second,
        "CREATE TABLE shop.customers ORDER BY customer_id AS SELECT number AS customer_id,"
        " ['DE', 'FR', 'US'][number % 3 + 1] AS country FROM numbers(1000)",
    )
    print_heading("Each reader joins both tables, and has uploaded nothing")
    wait_for_revenues(readers, 10_000_000)
    uploads = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["by_access_key"]
    for server in fleet.servers:
        byte_count = uploads.get(server.name, {}).get("bytes_received", 0)
        print_result(f"uploaded by {server.name}", format_bytes(byte_count))

    print_heading("A mutation reaches the readers")
    run_statement(first, "DELETE FROM shop.orders WHERE id % 2 = 0")
    wait_for_revenues(readers, 5_000_000)


def show_failover(fleet: Fleet, proxy: HAProxy | None) -> None:
    writer, _, *readers = fleet.servers
    print_heading(f"{writer.name} is killed; {readers[0].name} takes over")
    client = proxy.writer if proxy else readers[0]
    print_result(
        "client", "uses HAProxy" if proxy else "connects directly; HAProxy is not installed"
    )
    writer.member.wait_for_successor()
    writer.kill()
    writer.member.kill()
    start_time = time.monotonic()
    statement = "INSERT INTO shop.orders VALUES (1000000, 1, 7)"

    def try_insert() -> bool:
        with contextlib.suppress(ClickHouseError):
            client.run_query(statement)
            return True
        return False

    wait_until(try_insert, "an insert succeeds")
    print_result(f"after {time.monotonic() - start_time:.1f} s", statement)
    wait_for_revenues(readers, 5_000_007)

    print_heading(f"{writer.name} returns with an empty disk, and follows the new writer")
    writer.restart_with_member(empty_disk=True)
    wait_until(lambda: writer.member.is_ready("read"), f"{writer} is ready")
    print_result(writer.name, f"{writer.fetch_value('SELECT count() FROM shop.orders'):,} orders")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--exit", action="store_true", help="stop the fleet after the tour")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="blobpool-clickhouse-") as directory,
        Cluster(Path(directory), latency="s3", lease_ttl="5s", gc_grace="10s") as cluster,
        Fleet(cluster) as fleet,
        contextlib.ExitStack() as stack,
    ):
        run_tour(fleet)
        proxy = None
        if HAPROXY.exists():
            proxy = stack.enter_context(HAProxy(fleet.servers, "shop.orders"))
        show_failover(fleet, proxy)
        print_heading("The fleet is running; Ctrl-C stops it and deletes the pool")
        for server in fleet.servers:
            print_result(server.name, f"ClickHouse {server.url}   status {server.member.url}")
        if proxy:
            print_result("HAProxy", f"writer {proxy.writer.url}   readers {proxy.reader.url}")
        print_result("try", f"curl {fleet.servers[-1].url} -d 'SELECT count() FROM shop.orders'")
        if not options.exit:
            signal.pause()


if __name__ == "__main__":
    main()
