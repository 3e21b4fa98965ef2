"""Runs inserts, merges, mutations and queries on a ClickHouse fleet, through a storm and an outage.

The writers follow each other, so every server has every table. By default the fleet runs on this
machine. For separate machines, start the emulator, the members and the servers yourself, and pass
their URLs; the emulator's secret key is $AWS_SECRET_ACCESS_KEY. The phases lost_writer, promote and
lost_reader need HAProxy. They, new_reader and the rolling phases run only on this machine.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

from common.measurement import Report
from common.reports import ProcessGroups, measure_cores, print_report
from database import failovers, phases, restarts
from database.storage_variants import configure_direct_storage, suspend_latency, time_call
from database.traffic import Traffic

from harness import Cluster, EmulatorControl, Member, map_in_parallel
from harness.clickhouse import ClickHouse, ClickHouseClient
from harness.clickhouse_fleet import Fleet, Server

PHASES = [
    "steady",
    "new_reader",
    "storm",
    "outage",
    "rolling_restart",
    "rolling_kill",
    "lost_writer",
    "promote",
    "lost_reader",
    "ceiling",
]
WARM_UP_SECONDS = 10


def run_phases(
    traffic: Traffic,
    emulator: EmulatorControl,
    groups: ProcessGroups,
    options: argparse.Namespace,
    servers: Sequence[Server] = (),
    new_reader: Server | None = None,
) -> None:
    def run_phase(name: str, function: Callable[..., Report], *arguments: object) -> None:
        if name in (options.phase or PHASES):
            time.sleep(WARM_UP_SECONDS)
            # A restart resets a member's CPU time.
            measured_groups = {} if name.startswith("rolling_") else groups
            print_report(name, measure_cores(measured_groups, lambda: function(*arguments)))

    with suspend_latency(emulator):
        traffic.create_tables()
        map_in_parallel(traffic.wait_for_acknowledged_rows, traffic.readers)
    rates = {"insert": options.insert_rate, "mutation": 0.2, "query": options.query_rate}
    with traffic.run_load(rates | ({"lag": 3} if traffic.readers else {})):
        run_phase(
            "steady", phases.measure_steady_state, traffic.samples, emulator, options.duration
        )
        if new_reader:
            run_phase("new_reader", phases.measure_new_reader, traffic, new_reader)
        if traffic.readers:
            print_report("without a fault", phases.measure_readiness(traffic))
            run_phase("storm", phases.measure_recovery, traffic, emulator, options.duration, 0.8)
            run_phase("outage", phases.measure_recovery, traffic, emulator, options.duration, 1)
        if servers:
            for name, stop_member in [("restart", Member.terminate), ("kill", Member.kill)]:
                arguments = (traffic, servers, stop_member)
                run_phase(f"rolling_{name}", restarts.measure_rolling_restart, *arguments)
        if len(servers) > options.writers:
            pair = [servers[0], servers[options.writers]]
            run_phase("lost_writer", failovers.measure_lost_writer, traffic, *pair)
            pair.sort(key=lambda server: server is not traffic.tables[0].writer)
            run_phase("promote", failovers.measure_promotion, traffic, *pair)
            interval_seconds = options.duration / 3
            run_phase(
                "lost_reader", failovers.measure_lost_reader, traffic, servers, interval_seconds
            )
    run_phase(
        "ceiling",
        phases.measure_ingest_ceiling,
        traffic,
        emulator,
        options.ceiling_duration,
        options.clients,
    )
    map_in_parallel(traffic.wait_for_acknowledged_rows, traffic.readers)
    if traffic.readers:
        seconds = time_call(map_in_parallel, traffic.read_every_table, traffic.readers)
        print_report("verification", {"every_table_read_s": seconds})


def run_on_pool(cluster: Cluster, options: argparse.Namespace) -> None:
    writer_names = [f"writer-{index}" for index in range(options.writers)]
    names = writer_names + [f"reader-{index}" for index in range(options.readers)]
    with Fleet(cluster) as fleet:
        *servers, new_reader = [
            fleet.create_server(
                name,
                follow=[other for other in writer_names if other != name],
                arguments=[
                    *("--cache-size", "1GiB"),
                    *("--cache-group", options.cache_group),
                    *("--memory-limit", options.memory_limit),
                ]
                + ["--failover-for", "writer-0"] * (name == "reader-0"),
            )
            for name in [*names, "new-reader"]
        ]
        map_in_parallel(Server.restart_with_member, servers)
        writers, readers = servers[: options.writers], servers[options.writers :]
        groups: ProcessGroups = {
            "writer": writers,
            "writer_member": [server.member for server in writers],
            "reader": readers,
            "reader_member": [server.member for server in readers],
            "store": [cluster.store],
        }
        traffic = Traffic(writers, servers, options.tables, has_only_small_inserts=options.small)
        run_phases(traffic, cluster.emulator, groups, options, servers, new_reader)


def run_directly(cluster: Cluster, options: argparse.Namespace) -> None:
    writers = [ClickHouse(cluster.directory / f"s3-{index}") for index in range(options.writers)]
    with ExitStack() as stack:
        for writer in writers:
            configure_direct_storage(writer, cluster.store.url, "s3_cached")
            stack.enter_context(writer)
        groups: ProcessGroups = {"writer": writers, "store": [cluster.store]}
        traffic = Traffic(writers, [], options.tables, has_only_small_inserts=options.small)
        run_phases(traffic, cluster.emulator, groups, options)


def run_remotely(options: argparse.Namespace) -> None:
    servers = [ClickHouseClient(url) for url in options.servers]
    emulator = EmulatorControl(options.emulator, os.environ["AWS_SECRET_ACCESS_KEY"])
    writers = servers[: options.writers]
    traffic = Traffic(writers, servers, options.tables, has_only_small_inserts=options.small)
    run_phases(traffic, emulator, {}, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phase", choices=PHASES, action="append", help="default: all")
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--readers", type=int, default=20)
    parser.add_argument("--tables", type=int, default=1000)
    parser.add_argument("--insert-rate", type=float, default=30, help="per second")
    parser.add_argument("--small", action="store_true", help="every insert has 44 KB")
    parser.add_argument("--query-rate", type=float, default=100, help="per second")
    parser.add_argument("--duration", type=float, default=40, help="of a phase, in seconds")
    parser.add_argument("--ceiling-duration", type=float, default=10, help="in seconds")
    parser.add_argument("--clients", type=int, default=48, help="of the ceiling phase")
    parser.add_argument(
        "--direct", action="store_true", help="run the writers alone, on cached `s3` disks"
    )
    parser.add_argument("--memory-limit", default="4GiB", help="of each member")
    parser.add_argument("--cache-group", default="default", help="`none` disables peer reads")
    parser.add_argument("--emulator", metavar="URL")
    parser.add_argument("--servers", metavar="URL", nargs="+", help="the writers come first")
    options = parser.parse_args()
    if bool(options.emulator) != bool(options.servers):
        parser.error("--emulator and --servers require each other")
    if options.emulator:
        run_remotely(options)
        return
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), latency="s3", gc_grace="10s") as cluster,
    ):
        (run_directly if options.direct else run_on_pool)(cluster, options)


if __name__ == "__main__":
    main()
