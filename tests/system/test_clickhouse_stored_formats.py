"""A pool that an earlier release wrote through ClickHouse opens whole, on empty disks."""

import pytest

from clickhouse_checks import count_detached_parts, wait_for_result, wait_for_rows
from clickhouse_fixture import create_servers
from harness import map_in_parallel
from harness.clickhouse import summarize_table
from harness.clickhouse_fleet import Server
from pool_checks import collect_dead_blobs, restore_fixture


def wait_for_digests(server, digests):
    wait_for_result(lambda: {table: summarize_table(server, table) for table in digests}, digests)


@pytest.mark.long
@pytest.mark.parametrize("fixture_name", ["clickhouse_v2", "clickhouse_v3"])
def test_pool_of_a_release_is_readable_writable_and_restorable(start_fleet, fixture_name):
    fleet = start_fleet(initialize=False)
    expected = restore_fixture(fleet.cluster, fixture_name)
    db1, db2, _ = servers = create_servers(fleet)
    map_in_parallel(Server.restart_with_member, servers)
    collect_dead_blobs(db1.member)

    wait_for_digests(db1, expected["tables_of_db1"])
    for server in servers:
        wait_for_digests(server, expected["shared_tables"])
        wait_for_rows(server, "SELECT * FROM shop.last", [[42]])
        projected_rows = server.run_query(
            "SELECT customer_id, sum(amount) FROM shop.orders GROUP BY customer_id"
            " SETTINGS force_optimize_projection = 1"
        )
        assert len(projected_rows) == 7

    db1.run_query("ALTER TABLE shop.orders ATTACH PARTITION 2")
    db1.run_query("INSERT INTO shop.orders VALUES (1000, 99, 77)")
    db1.run_query("INSERT INTO shop.payments VALUES (1), (2)")  # A duplicate.
    db1.run_query("INSERT INTO shop.payments VALUES (3)")
    db2.run_query("INSERT INTO shop.customers VALUES (3, 'ES', 3)")
    db2.run_query("INSERT INTO shop.returns VALUES (6)")
    fleet.cluster.run_cli(
        "snapshot", "restore", "nightly", "--table", "shop.dropped é", "--server", db1.member.url
    )

    for server in servers:
        wait_for_digests(server, expected["tables_in_snapshot"])
        for query, value in {
            "count() FROM shop.orders": 201,
            "total FROM shop.totals WHERE customer_id = 99": 77,
            "amount FROM shop.large_orders WHERE id = 1000": 77,
            "sum(id) FROM shop.payments": 6,
            "country FROM shop.customers FINAL WHERE customer_id = 3": "ES",
            "sum(id) FROM shop.returns": 11,
        }.items():
            wait_for_rows(server, f"SELECT {query}", [[value]])
        assert count_detached_parts(server) == 0
    fleet.cluster.run_cli("fsck", "--deep", *fleet.cluster.pool_arguments)


def test_pool_with_an_incomplete_mutation_and_refused_definitions_opens_whole(start_fleet):
    fleet = start_fleet(initialize=False)
    expected = restore_fixture(fleet.cluster, "clickhouse_v2_killed")
    db1, db2, _ = create_servers(fleet)
    map_in_parallel(Server.restart_with_member, [db1, db2])

    wait_for_digests(db1, expected["tables_of_db1"] | expected["tables_of_db2"])
    del expected["tables_of_db1"]["shop.local_log"]
    wait_for_digests(db2, expected["tables_of_db1"])
    wait_for_rows(db1, "SELECT is_done FROM system.mutations WHERE table = 'mutated'", [[1]])
    for table in ["orders", "volatile_set"]:
        db1.run_query(f"INSERT INTO shop.{table} VALUES (5)")
    assert db1.fetch_value("SELECT count() FROM shop.totals WHERE id IN shop.volatile_set") == 2
    assert count_detached_parts(db1) == 0
