"""An acknowledged TRUNCATE is in effect after a failover from a paused writer."""

import time
from concurrent.futures import ThreadPoolExecutor

from clickhouse_checks import find_error
from harness import map_in_parallel, wait_until
from harness.clickhouse_fleet import Server

TABLES = [f"d.t{index}" for index in range(12)]
STATEMENT_INTERVAL_SECONDS = 0.0005


def test_acknowledged_truncate_of_join_table_survives_failover(fleet):
    old = fleet.create_server("old")
    new = fleet.create_server("new", arguments=["--failover-for", "old"])
    map_in_parallel(Server.restart_with_member, [old, new])
    old.run_query("CREATE DATABASE d")
    for table in TABLES:
        engine = "Join(ALL, LEFT, id) SETTINGS disk = 'blobpool'"
        old.run_query(f"CREATE TABLE {table} (id UInt64) ENGINE = {engine}")
        old.run_query(f"INSERT INTO {table} VALUES (1), (2)")
        old.run_query(f"ALTER TABLE {table} DELETE WHERE id = 1")
    wait_until(lambda: new.member.is_ready("read"), "the follower is current")
    old.member.wait_for_successor()

    def truncate_table(index):
        time.sleep(index * STATEMENT_INTERVAL_SECONDS)
        if index == len(TABLES) // 2:
            old.member.pause()
        return find_error(old, f"TRUNCATE TABLE {TABLES[index]}")

    with ThreadPoolExecutor(len(TABLES)) as executor:
        errors = executor.map(truncate_table, range(len(TABLES)))
        try:
            wait_until(
                lambda: "failover_finished" in new.member.read_log(), "the tables have moved"
            )
            fleet.cluster.run_cli("promote", "--from", "old", "--server", new.member.url)
        finally:
            old.member.resume()
    tables_with_rows = [
        table
        for table, error in zip(TABLES, errors, strict=True)
        if not error and new.run_query(f"SELECT id FROM {table}")
    ]
    assert tables_with_rows == []
