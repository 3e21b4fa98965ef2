"""A former writer survives a failover that interrupts its EXCHANGE TABLES."""

import time
from concurrent.futures import ThreadPoolExecutor

from clickhouse_checks import find_error
from clickhouse_tables import create_tables
from harness import map_in_parallel, wait_until
from harness.clickhouse_fleet import Server

ROUND_COUNT = 4


def interrupt_exchanges(cluster, old, new):
    wait_until(lambda: new.member.is_ready("read"), "the follower is current")
    old.member.wait_for_successor()
    failover_count = new.member.read_log().count("failover_finished")
    is_stopped = False

    def exchange_tables():
        while not is_stopped:
            find_error(old, "EXCHANGE TABLES d.a AND d.b", timeout=10)

    with ThreadPoolExecutor() as executor:
        executor.submit(exchange_tables)
        try:
            time.sleep(0.3)
            old.member.pause()
            wait_until(
                lambda: new.member.read_log().count("failover_finished") > failover_count,
                "the tables have moved",
            )
            cluster.run_cli("promote", "--from", old.name, "--server", new.member.url)
        finally:
            is_stopped = True
            old.member.resume()
    assert old.member.is_running()


def test_former_writer_survives_failover_during_exchange(fleet):
    old = fleet.create_server("db1", arguments=["--failover-for", "db2"])
    new = fleet.create_server("db2", arguments=["--failover-for", "db1"])
    map_in_parallel(Server.restart_with_member, [old, new])
    create_tables(old, "a", "b")
    for _ in range(ROUND_COUNT):
        interrupt_exchanges(fleet.cluster, old, new)
        old, new = new, old
