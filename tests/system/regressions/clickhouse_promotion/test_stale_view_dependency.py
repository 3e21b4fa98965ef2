"""A Kafka table consumes nothing while ClickHouse lists an absent view as its dependent."""

import uuid

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until
from harness.kafka import KAFKA_LIBRARY, MockBroker

DEPENDENT_QUERY = "SELECT arraySort(dependencies_table) FROM system.tables WHERE name = 'queue'"


def add_stale_dependency(server, source):
    """Has the result of an EXCHANGE of `source` that overlaps with one of its view.

    RENAME moves the dependency to the new name, whereas the view removes that of the old one.
    Returns the name of the absent view.
    """
    view_uuid = f"b10b9001{str(uuid.uuid4())[8:]}"
    view = f"`.blobpool`.`.{view_uuid}`"
    run_statements(
        server,
        "CREATE DATABASE IF NOT EXISTS `.blobpool` UUID 'b10b9001-0000-4000-8000-000000000000'",
        "CREATE TABLE original (id UInt64) ENGINE = Memory",
        f"ATTACH MATERIALIZED VIEW {view} UUID '{view_uuid}' TO `.blobpool`.absent (id UInt64)"
        " AS SELECT id FROM default.original",
        f"RENAME TABLE original TO {source}",
        f"DROP VIEW {view} SYNC",
        f"DROP TABLE {source} SYNC",
    )
    return f".{view_uuid}"


def test_promoted_kafka_table_consumes_despite_stale_dependency(fleet, require_tool):
    require_tool(KAFKA_LIBRARY)
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    absent_view = add_stale_dependency(spare, "queue")
    with MockBroker("events", 1) as broker:
        run_statements(
            writer,
            "CREATE TABLE target (id UInt64) ORDER BY id",
            "CREATE TABLE queue (id UInt64)"
            f" ENGINE = Kafka('{broker.address}', 'events', 'group', 'CSV')"
            " SETTINGS kafka_flush_interval_ms = 200",
            "CREATE MATERIALIZED VIEW consumer TO target AS SELECT id FROM queue",
        )
        wait_for_rows(spare, DEPENDENT_QUERY, [[[absent_view, "consumer"]]])
        spare.member.client.promote(writer.name)
        assert spare.run_query(DEPENDENT_QUERY) == [[["consumer"]]]
        broker.produce_messages(["1"])
        wait_until(lambda: spare.fetch_value("SELECT count() FROM target"), "the spare consumes")
