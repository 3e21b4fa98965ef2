"""A restore changes only what it may, and is planned from the state that it replaces."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import run_statements
from pool_checks import list_all_parts

TABLE_DEFINITION = "(id UInt64) ENGINE = MergeTree ORDER BY id"
FILES = {"data": b"1"}


def test_whole_restore_keeps_the_private_table(fleet):
    [server] = fleet.start_servers({"db1": []})
    client = server.member.client
    server.run_query("CREATE DATABASE staging")
    client.insert_part("events", "p1", FILES)
    client.create_snapshot("nightly")
    client.insert_part("events", "p2", FILES)
    run_statements(
        server,
        "CREATE DATABASE scratch ENGINE = Atomic SETTINGS disk = 'default'",
        f"CREATE TABLE scratch.items {TABLE_DEFINITION}",
        "INSERT INTO scratch.items VALUES (2)",
    )

    client.restore_snapshot("nightly")

    assert [part.name for part in client.list_parts("events")] == ["p1"]
    assert server.run_query("SELECT id FROM scratch.items") == [[2]]


def test_restore_to_the_name_of_its_source_drops_no_part(member):
    member.client.insert_part("events", "p1", FILES)
    member.client.create_snapshot("nightly")
    member.client.insert_part("events", "p2", FILES)

    with pytest.raises(ConflictError, match="would lose"):
        member.client.restore_snapshot("nightly", table="events", to_table="events")

    assert list_all_parts(member) == {("events", "p1"), ("events", "p2")}
