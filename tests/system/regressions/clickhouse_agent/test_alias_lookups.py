"""ClickHouse starts with a table whose TTL reads another table through an Alias."""

from contextlib import suppress

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables


@pytest.mark.parametrize("is_followed", [False, True])
def test_server_starts_with_a_ttl_that_reads_an_alias(fleet, is_followed):
    other, writer = fleet.start_servers({"other": [], "writer": ["other"]})
    create_tables(other if is_followed else writer, "expired_ids")
    wait_for_rows(writer, "SELECT id FROM d.expired_ids", [])
    run_statements(
        writer,
        "CREATE DATABASE e",
        "CREATE TABLE e.alias ENGINE = Alias('d', 'expired_ids')",
        "CREATE TABLE e.t (id UInt64, time DateTime) ORDER BY id"
        " TTL time + INTERVAL 1 DAY WHERE id IN (SELECT id FROM e.alias)",
    )
    writer.stop_with_member()
    with suppress(RuntimeError):
        writer.restart_with_member()
    assert writer.is_running()
