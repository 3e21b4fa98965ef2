"""A promotion at `max_table_num_to_throw` leaves every table with a writer."""

import pytest

import blobpool
from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import map_in_parallel
from harness.clickhouse_fleet import Server

TABLES = [f"t{index}" for index in range(5)]


def start_servers(fleet, follow):
    """Returns a writer that is at the limit, and a server with the same limit."""
    servers = fleet.create_server("db1"), fleet.create_server("db2", follow=follow)
    setting = f"<max_table_num_to_throw>{len(TABLES)}</max_table_num_to_throw>"
    for server in servers:
        server.write_configuration("limit", f"<clickhouse>{setting}</clickhouse>")
    map_in_parallel(Server.restart_with_member, servers)
    create_tables(servers[0], *TABLES)
    insert_row(servers[0], 1)
    return servers


def insert_row(server, row_id):
    run_statements(server, *[f"INSERT INTO d.{table} VALUES ({row_id})" for table in TABLES])


def test_follower_at_the_limit_is_promoted(fleet):
    db1, db2 = start_servers(fleet, follow=["db1"])
    for table in TABLES:
        wait_for_rows(db2, f"SELECT id FROM d.{table}", [[1]])
    db2.member.client.promote("db1")
    insert_row(db2, 2)
    for table in TABLES:
        assert list_ids(db2, table) == [1, 2]
        wait_for_rows(db1, f"SELECT id FROM d.{table} ORDER BY id", [[1], [2]])


def test_promotion_beyond_the_limit_has_no_effect(fleet):
    db1, db2 = start_servers(fleet, follow=[])
    create_tables(db2, "own")
    with pytest.raises(blobpool.ConflictError, match="max_table_num_to_throw=5"):
        db2.member.client.promote("db1")
    insert_row(db1, 2)
    assert db2.member.client.promote("db1", table="d.t[0-3]").tables == [
        f"d.{table}" for table in TABLES[:4]
    ]
