"""A promotion keeps materialized views and mutations correct."""

import functools

import pytest

from blobpool import ConflictError
from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids, repeat_in_background
from harness import wait_until
from promotion_support import delay_exchange, start_server_pair, try_query


def promote_pending_mutation(fleet, *earlier_statements):
    """Returns the IDs in d.orders after a mutation that should keep 2 and 3."""
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "orders", "retained")
    run_statements(db1, *earlier_statements, "INSERT INTO d.orders VALUES (1), (2), (3)")
    db1.run_query("INSERT INTO d.retained VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.retained", [[1]])
    with delay_exchange(db2, "retained"):
        run_statements(
            db1,
            "DELETE FROM d.retained WHERE id = 1",
            "INSERT INTO d.retained VALUES (2), (3)",
            "SYSTEM STOP MERGES d.orders",
            "ALTER TABLE d.orders DELETE WHERE id NOT IN (SELECT id FROM d.retained)"
            " SETTINGS mutations_sync = 0",
        )
        db2.member.client.promote("db1")
    wait_for_rows(db2, "SELECT 1 FROM system.mutations WHERE table = 'orders' AND NOT is_done", [])
    return list_ids(db2, "orders")


def test_pending_mutation_reads_current_table(fleet):
    assert promote_pending_mutation(fleet) == [2, 3]


def test_mutations_that_name_each_other_read_current_tables(fleet):
    ids = promote_pending_mutation(
        fleet,
        "ALTER TABLE d.retained DELETE WHERE id IN (SELECT id FROM d.orders)"
        " SETTINGS mutations_sync = 1",
    )
    assert ids == [2, 3]


def test_pending_mutation_reads_current_rows_of_its_own_table(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "orders")
    db1.run_query("INSERT INTO d.orders VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.orders", [[1]])
    with delay_exchange(db2, "orders"):
        run_statements(
            db1,
            "DELETE FROM d.orders WHERE id = 1",
            "INSERT INTO d.orders VALUES (2), (3)",
            "SYSTEM STOP MERGES d.orders",
            "ALTER TABLE d.orders DELETE WHERE id NOT IN (SELECT max(id) FROM d.orders)"
            " SETTINGS mutations_sync = 0",
        )
        db2.member.client.promote("db1")
    wait_for_rows(db2, "SELECT 1 FROM system.mutations WHERE NOT is_done", [])
    assert list_ids(db2, "orders") == [3]


def test_view_joins_current_table(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "orders", "customers", "sales")
    run_statements(
        db1,
        "CREATE MATERIALIZED VIEW d.v TO d.sales AS SELECT id FROM d.orders"
        " JOIN d.customers USING id",
        "INSERT INTO d.customers VALUES (1)",
    )
    wait_for_rows(db2, "SELECT id FROM d.customers", [[1]])
    with delay_exchange(db2, "customers") as executor:
        db1.run_query("DELETE FROM d.customers WHERE id = 1")
        db1.run_query("INSERT INTO d.customers VALUES (2)")
        executor.submit(db2.member.client.promote, "db1")
        wait_until(lambda: db2.member.is_ready("write=d.orders"), "db2 writes d.orders")
        db2.run_query("INSERT INTO d.orders VALUES (2)")
    assert list_ids(db2, "sales") == [2]


def test_view_with_cte_moves_with_its_source(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "orders", "t0", "t1")
    for index, head in enumerate(["paid(id) AS", "paid AS MATERIALIZED"]):
        db1.run_query(
            f"CREATE MATERIALIZED VIEW d.v{index} TO d.t{index} AS"
            f" WITH {head} (SELECT id FROM d.orders) SELECT id FROM paid"
        )
    db1.stop_with_member()
    db2.member.client.promote("db1", table="d.ord*")
    db2.run_query("INSERT INTO d.orders VALUES (1)")
    assert list_ids(db2, "t0") == list_ids(db2, "t1") == [1]


def test_views_with_union_run_after_promotion(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "orders", "copies", "report")
    union = "SELECT id FROM d.orders UNION ALL SELECT id + 1 AS id FROM d.orders"
    run_statements(
        db1,
        f"CREATE MATERIALIZED VIEW d.v TO d.copies AS SELECT id FROM ({union})",
        f"CREATE MATERIALIZED VIEW d.r REFRESH EVERY 2 SECOND TO d.report AS {union}",
    )
    db2.member.client.promote("db1")
    assert try_query(db2, "INSERT INTO d.orders VALUES (1)") == []
    assert list_ids(db2, "copies") == [1, 2]
    wait_for_rows(db2, "SELECT id FROM d.report ORDER BY id", [[1], [2]])


def test_promotion_ends_beside_unrelated_inserts(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "orders")
    for index in range(4):
        db1.run_query(f"CREATE MATERIALIZED VIEW d.v{index} {MERGE_TREE} AS SELECT * FROM d.orders")
    db1.run_query("INSERT INTO d.orders VALUES (1)")
    wait_for_rows(db2, "SELECT id FROM d.v3", [[1]])
    db2.run_query(f"CREATE TABLE default.clicks {MERGE_TREE}")
    clients = [
        functools.partial(try_query, db2, f"INSERT INTO default.clicks SELECT sleep({seconds})")
        for seconds in (1.7, 2.3, 2.9)
    ]
    with repeat_in_background(*clients):
        db2.member.make_client(retry_timeout=40).promote("db1")
        db2.run_query("INSERT INTO d.orders VALUES (2)")


def test_table_that_stays_keeps_its_view_targets(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "events", "totals", "other")
    db1.run_query("CREATE TABLE d.recent (id UInt64) ENGINE = Memory")
    for name in ("totals", "recent"):
        db1.run_query(f"CREATE MATERIALIZED VIEW d.to_{name} TO d.{name} AS SELECT * FROM d.events")
    db2.member.client.promote("db1")
    db1.run_query("INSERT INTO d.events VALUES (1)")
    assert list_ids(db1, "totals") == [1]


@pytest.mark.parametrize("is_follower", [False, True])
def test_promotion_into_local_database_has_no_effect(fleet, is_follower):
    db1, db2 = fleet.start_servers({"db1": [], "db2": []})
    db2.run_query("CREATE DATABASE d ENGINE = Atomic SETTINGS disk = 'blobpool_local'")
    create_tables(db1, "items", "orders")
    if is_follower:
        db2.run_query("CREATE TABLE d.orders (note String) ENGINE = MergeTree ORDER BY note")
        db2.member.client.request_json("POST", "/v1/follows", {"follows": ["db1"]})
        wait_until(lambda: db2.member.client.list_parts("d.items"), "db2 has the definition")
    for dry_run in (True, False):
        with pytest.raises(ConflictError, match="is local"):
            db2.member.make_client(retry_timeout=10).promote("db1", dry_run=dry_run)
    run_statements(db1, "INSERT INTO d.items VALUES (1)", "INSERT INTO d.orders VALUES (1)")


@pytest.mark.parametrize("are_settings_constrained", [False, True])
def test_promotion_ends_if_alter_refuses_the_definition(fleet, are_settings_constrained):
    db1, db2 = start_server_pair(fleet)
    if are_settings_constrained:
        setting = "allow_suspicious_ttl_expressions"
        db2.write_configuration(
            "constraints",
            f"<clickhouse><profiles><default><constraints><{setting}><readonly/></{setting}>"
            "</constraints></default></profiles></clickhouse>",
            "users.d",
        )
        db2.restart()
    create_tables(db1, "copies")
    run_statements(
        db1,
        f"CREATE TABLE d.events {MERGE_TREE} TTL now() + INTERVAL 1 DAY"
        " SETTINGS allow_suspicious_ttl_expressions = 1",
        "CREATE MATERIALIZED VIEW d.v TO d.copies AS SELECT id FROM d.events",
    )
    wait_for_rows(db2, "SELECT count() FROM d.v", [[0]])
    db2.member.client.promote("db1")
    db2.run_query("INSERT INTO d.events VALUES (1)")
    assert list_ids(db2, "copies") == [1]


def test_source_with_table_readonly_is_promoted(fleet):
    db1, db2 = start_server_pair(fleet)
    create_tables(db1, "events", "copies")
    run_statements(
        db1,
        "CREATE MATERIALIZED VIEW d.v TO d.copies AS SELECT id FROM d.events",
        "ALTER TABLE d.events MODIFY SETTING table_readonly = 1",
    )
    wait_for_rows(db2, "SELECT count() FROM d.v", [[0]])
    db2.member.client.promote("db1")
    db2.run_query("ALTER TABLE d.events MODIFY SETTING table_readonly = 0")
    db2.run_query("INSERT INTO d.events VALUES (1)")
    assert list_ids(db2, "copies") == [1]
