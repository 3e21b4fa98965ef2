"""A member is dropped from the pool, and another one is started under its name."""

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until


def drop_and_collect_member(cluster, name, collector):
    def is_unregistered():
        collector.client.collect_garbage()
        return name not in cluster.run_cli("member", "ls", "--server", collector.url).stdout

    cluster.run_cli("member", "drop", name, "--discard-tables", "--server", collector.url)
    wait_until(is_unregistered, f"the registration of member={name} is removed")


@pytest.mark.parametrize("is_collected", [False, True])
def test_followers_show_the_clickhouse_table_of_a_recreated_member(fleet, is_collected):
    servers = fleet.start_servers({"writer": [], "second": ["writer"], "third": ["writer"]})
    writer, promoted, reader = servers

    def insert_rows(server, ids):
        run_statements(server, *[f"INSERT INTO d.t VALUES ({row_id})" for row_id in ids])

    def create_table(server, ids):
        server.run_query("CREATE DATABASE IF NOT EXISTS d")
        server.run_query("CREATE TABLE d.t (id UInt8) ENGINE = MergeTree ORDER BY id")
        insert_rows(server, ids)

    def wait_for_ids(ids):
        for server in servers:
            wait_for_rows(server, "SELECT id FROM d.t ORDER BY id", [[row_id] for row_id in ids])

    create_table(writer, [1, 2, 3, 4])
    wait_for_ids([1, 2, 3, 4])
    writer.stop_with_member()
    if is_collected:
        drop_and_collect_member(fleet.cluster, "writer", reader.member)
    else:
        fleet.cluster.run_cli(
            "member", "drop", "writer", "--discard-tables", "--server", reader.member.url
        )
    writer.restart_with_member(empty_disk=True)
    # The first part has the name and the content of the dropped member's, the second only the name.
    create_table(writer, [1, 5])
    wait_for_ids([1, 5])
    reader.restart_with_member()
    wait_for_ids([1, 5])

    promoted.member.client.promote("writer")
    promoted.restart()
    insert_rows(promoted, [6])
    wait_for_ids([1, 5, 6])
    promoted.run_query("ALTER TABLE d.t ADD COLUMN value UInt8")
    promoted.restart_with_member()
    wait_for_ids([1, 5, 6])
    promoted.run_query("DROP TABLE d.t SYNC")
    create_table(promoted, [7])
    wait_for_ids([7])
