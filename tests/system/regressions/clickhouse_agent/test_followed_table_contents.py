"""A follower's tables, views and dictionaries answer as the writer's do."""

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import create_tables, repeat_in_background
from harness import wait_until
from known_bugs import xfail_known_bug

CREATE_LOG_TABLE = "CREATE TABLE d.log (id UInt64) ENGINE = Log SETTINGS disk = 'blobpool'"
GET_PRICE = "SELECT dictGet('d.prices', 'price', 1)"


@pytest.fixture
def servers(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "t")
    wait_for_rows(reader, "SELECT id FROM d.t", [])
    return writer, reader


def replace_prices(writer, price):
    run_statements(
        writer,
        "CREATE OR REPLACE TABLE d.source ENGINE = MergeTree ORDER BY id"
        f" AS SELECT 1 AS id, {price} AS price",
        "CREATE OR REPLACE DICTIONARY d.prices (id UInt64, price UInt32) PRIMARY KEY id"
        " SOURCE(CLICKHOUSE(TABLE 'source')) LAYOUT(HASHED()) LIFETIME(0)",
    )


def test_false_condition_is_false_with_constraint_optimization(servers):
    writer, reader = servers
    run_statements(writer, CREATE_LOG_TABLE, "INSERT INTO d.log VALUES (1), (2)")
    wait_for_rows(reader, "SELECT count() FROM d.log", [[2]])
    query = (
        "SELECT id FROM d.log WHERE id = 2 OR 1 = 0"
        " SETTINGS convert_query_to_cnf = 1, optimize_using_constraints = 1"
    )
    assert reader.run_query(query) == [[2]]


def test_log_table_follows_a_transaction_that_keeps_its_file_sizes(fleet, servers):
    writer, reader = servers
    arguments = ("nightly", "--server", writer.member.url)
    run_statements(writer, CREATE_LOG_TABLE, "INSERT INTO d.log VALUES (1)")
    fleet.cluster.run_cli("snapshot", "create", *arguments)
    run_statements(writer, "TRUNCATE d.log", "INSERT INTO d.log VALUES (2)")
    wait_for_rows(reader, "SELECT id FROM d.log", [[2]])
    fleet.cluster.run_cli("snapshot", "restore", *arguments, "--table", "d.log")
    wait_for_rows(reader, "SELECT id FROM d.log", [[1]])


def test_count_of_a_merge_table_omits_deleted_rows(servers):
    writer, reader = servers
    run_statements(writer, "INSERT INTO d.t VALUES (1), (2)", "DELETE FROM d.t WHERE id = 1")
    wait_for_rows(reader, "SELECT id FROM d.t", [[2]])
    writer.run_query("INSERT INTO d.t VALUES (3)")
    wait_for_rows(reader, "SELECT id FROM d.t ORDER BY id", [[2], [3]])
    query = "SELECT count() FROM merge('d', '^t$') SETTINGS apply_patch_parts = 0"
    assert reader.fetch_value(query) == 2


def test_follower_refuses_to_truncate_a_materialized_view(servers):
    writer, reader = servers
    writer.run_query(
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree ORDER BY id AS SELECT id FROM d.t"
    )
    wait_for_rows(reader, "SELECT id FROM d.view", [])
    with xfail_known_bug("follower_acknowledges_view_truncate"):
        assert find_error(reader, "TRUNCATE TABLE d.view")


def test_table_with_an_experimental_type_is_followed(servers):
    writer, reader = servers
    writer.run_query(
        "CREATE TABLE d.samples (id UInt32,"
        " state AggregateFunction(timeSeriesLastTwoSamples, DateTime, Float64)) ORDER BY id"
        " SETTINGS allow_experimental_time_series_aggregate_functions = 1"
    )
    wait_for_rows(reader, "SELECT count() FROM d.samples", [[0]])
    reader.member.client.promote("writer")
    reader.run_query("INSERT INTO d.samples (id) VALUES (1)")


def test_eagerly_loaded_dictionary_is_replaced(servers):
    writer, reader = servers
    setting = "<clickhouse><dictionaries_lazy_load>0</dictionaries_lazy_load></clickhouse>"
    reader.write_configuration("dictionaries", setting)
    reader.restart()
    for price in (100, 120):
        replace_prices(writer, price)
        wait_for_rows(reader, GET_PRICE, [[price]])


def test_replaced_dictionary_waits_for_the_reload_of_its_source(servers):
    writer, reader = servers
    replace_prices(writer, 100)
    wait_for_rows(reader, GET_PRICE, [[100]])
    # A query delays the reload of its table until it is planned.
    slowly_planned_query = "SELECT count() FROM d.source WHERE (SELECT sleep(3) + sleep(2.9)) = 0"
    with repeat_in_background(
        lambda: reader.run_query(slowly_planned_query), lambda: find_error(reader, GET_PRICE)
    ):
        wait_for_rows(reader, "SELECT max(elapsed) > 1.5 FROM system.processes", [[1]])
        replace_prices(writer, 120)
        create_tables(writer, "later")
        wait_for_rows(reader, "SELECT count() + sleep(1) FROM d.later", [[0]])
    wait_for_rows(reader, GET_PRICE, [[120]])


def test_refresh_that_has_read_a_placeholder_is_repeated(fleet, servers):
    writer, reader = servers
    writer.run_query("INSERT INTO d.t VALUES (1)")
    reader.run_query(
        "CREATE MATERIALIZED VIEW default.report REFRESH AFTER 1 DAY SETTINGS refresh_retries = 0"
        " ENGINE = Memory AS SELECT id FROM d.t"
    )
    writer.stop_with_member()
    reader.stop_with_member()
    with fleet.cluster.emulator.inject_fault("stall", operations=["get"], delay_seconds=0.5):
        reader.restart_with_member(empty_disk=True)
        wait_for_rows(reader, "SELECT id FROM default.report", [[1]])


def test_background_mutation_keeps_the_followed_parts_that_it_reads(servers):
    writer, reader = servers
    writer.run_query(
        "CREATE TABLE d.erased PARTITION BY id ORDER BY id AS SELECT number AS id FROM numbers(40)"
    )
    wait_for_rows(reader, "SELECT count() FROM d.erased", [[40]])
    run_statements(
        reader,
        "CREATE TABLE d.events ORDER BY id AS SELECT number AS id FROM numbers(50)",
        "ALTER TABLE d.events DELETE WHERE id IN (SELECT id FROM d.erased"
        " WHERE id + sleepEachRow(0.2) < 100 SETTINGS max_threads = 1, max_block_size = 1)"
        " SETTINGS mutations_sync = 0, alter_sync = 0",
    )
    query = "SELECT latest_fail_reason FROM system.mutations WHERE is_done OR latest_fail_time > 0"
    with repeat_in_background(lambda: writer.run_query("OPTIMIZE TABLE d.erased FINAL")):
        assert wait_until(lambda: reader.run_query(query), "the mutation ends") == [[""]]
    assert reader.fetch_value("SELECT count() FROM d.events") == 10


def test_idle_follower_releases_the_empty_part_of_a_dropped_partition(fleet, servers):
    writer, reader = servers
    run_statements(
        writer,
        "CREATE TABLE d.events (id UInt64) PARTITION BY id ORDER BY id"
        " SETTINGS old_parts_lifetime = 0, cleanup_delay_period = 1, max_cleanup_delay_period = 1,"
        " cleanup_delay_period_random_add = 0",
        "INSERT INTO d.events VALUES (1), (2)",
    )
    wait_for_rows(reader, "SELECT count() FROM d.events", [[2]])
    writer.run_query("ALTER TABLE d.events DROP PARTITION 1")
    client = writer.member.client
    wait_until(
        lambda: not any(part.name.startswith("1_") for part in client.list_parts("d.events")),
        "the writer has dropped the empty part",
    )
    arguments = ("gc", "--erase", "--server", writer.member.url)
    wait_until(
        lambda: fleet.cluster.run_cli(*arguments, check=False).returncode == 0,
        "the erasure succeeds",
    )
