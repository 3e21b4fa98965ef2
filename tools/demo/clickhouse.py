"""Starts a ClickHouse fleet on a temporary local pool, shows what it does, and keeps it running."""

import argparse
import contextlib
import signal
import tempfile
import time
from pathlib import Path

from demo.display import format_bytes, print_heading, print_result
from harness import BLOB_PREFIX, Cluster, map_in_parallel, wait_until
from harness.clickhouse_fleet import Fleet, Server

REVENUE_QUERY = (
    "SELECT country, sum(amount) FROM shop.orders JOIN shop.customers USING customer_id"
    " GROUP BY ALL ORDER BY ALL SETTINGS select_sequential_consistency = 1"
)


def run_statement(server: Server, statement: str) -> None:
    start_time = time.monotonic()
    server.endpoint.run_query(statement)
    print_result(f"{(time.monotonic() - start_time) * 1e3:.0f} ms", statement)


def print_revenues(servers: list[Server]) -> None:
    for server in servers:
        rows = server.endpoint.run_query(REVENUE_QUERY)
        print_result(server.name, ", ".join(f"{country} {amount:,}" for country, amount in rows))


def start_servers(fleet: Fleet) -> None:
    names = ["writer-0", "writer-1"]
    for name in names:
        fleet.create_server(name, follow=["writer-*"], has_sql_endpoint=True)
    for name, arguments in [
        ("reader-0", ["--failover-for", names[0]]),
        ("reader-1", ["--read-only"]),
    ]:
        fleet.create_server(name, follow=names, arguments=arguments, has_sql_endpoint=True)
    map_in_parallel(Server.restart_with_member, fleet.servers)


def run_tour(fleet: Fleet) -> None:
    readers = fleet.servers[2:]
    entry = readers[-1]
    print_heading(f"Every statement goes to one address, that of {entry.name}")
    run_statement(entry, "CREATE DATABASE shop")
    run_statement(
        entry,
        "CREATE TABLE shop.orders ORDER BY id AS"
        " SELECT number AS id, rand() % 1000 AS customer_id, 10 AS amount FROM numbers(1000000)",
    )
    run_statement(
        entry,
        "CREATE TABLE shop.customers ORDER BY customer_id AS SELECT number AS customer_id,"
        " ['DE', 'FR', 'US'][number % 3 + 1] AS country FROM numbers(1000)",
    )
    writer = fleet.servers[1]
    print_heading(f"{writer.name} takes over one table, and the address stays the same")
    writer.member.client.promote(fleet.servers[0].name, table="shop.customers")
    run_statement(entry, "INSERT INTO shop.customers VALUES (1000, 'FR')")

    print_heading("Each reader joins both tables, and has uploaded nothing")
    print_revenues(readers)
    uploads = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["by_access_key"]
    for server in fleet.servers:
        byte_count = uploads.get(server.name, {}).get("bytes_received", 0)
        print_result(f"uploaded by {server.name}", format_bytes(byte_count))

    print_heading("The next query on each reader sees a mutation")
    run_statement(entry, "DELETE FROM shop.orders WHERE id % 2 = 0")
    print_revenues(readers)


def show_failover(fleet: Fleet) -> None:
    writer, _, *readers = fleet.servers
    print_heading(f"{writer.name} is killed; {readers[0].name} takes over, and the INSERT waits")
    writer.member.wait_for_successor()
    writer.kill()
    writer.member.kill()
    run_statement(readers[-1], "INSERT INTO shop.orders VALUES (1000000, 1, 7)")
    print_revenues(readers)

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
    ):
        start_servers(fleet)
        run_tour(fleet)
        show_failover(fleet)
        print_heading("The fleet is running; Ctrl-C stops it and deletes the pool")
        for server in fleet.servers:
            print_result(server.name, f"SQL {server.endpoint.url}   status {server.member.url}")
        url = fleet.servers[-1].endpoint.url
        print_result("try", f"curl {url} -d 'SELECT count() FROM shop.orders'")
        if not options.exit:
            signal.pause()


if __name__ == "__main__":
    main()
