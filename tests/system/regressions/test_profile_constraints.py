"""The generated profile refuses the settings that a pool cannot honor."""

import pytest

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import create_tables
from harness.clickhouse import ClickHouseError
from harness.native_client import NativeClient
from promotion_support import start_server_pair

CONSTRAINT_ERROR = "Code: 452."


def test_follower_refuses_sequential_consistency(fleet):
    writer, reader = start_server_pair(fleet)
    create_tables(writer, "t")
    query = "SELECT id FROM d.t SETTINGS select_sequential_consistency = {}"
    wait_for_rows(reader, query.format(0), [])
    assert CONSTRAINT_ERROR in find_error(reader, query.format(1))
    with (
        NativeClient(reader, {"select_sequential_consistency": 1}) as client,
        pytest.raises(ClickHouseError, match=CONSTRAINT_ERROR),
    ):
        client.run_query("SELECT id FROM d.t")


def test_insert_that_would_not_wait_for_its_commit_is_refused_without_effect(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    insert = "INSERT INTO d.t SETTINGS async_insert = 1, wait_for_async_insert = {0} VALUES ({0})"
    assert CONSTRAINT_ERROR in find_error(writer, insert.format(0))
    writer.run_query(insert.format(1))
    assert writer.run_query("SELECT id FROM d.t") == [[1]]
