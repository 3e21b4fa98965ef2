"""The pool keeps no part of a table whose definition was lost with the local disk."""

import pytest

from clickhouse_checks import run_statements
from clickhouse_tables import MERGE_TREE
from known_bugs import xfail_known_bug


def list_part_directories(server):
    return list(server.mount_directory.glob(".clickhouse/store/*/*/all_*"))


@pytest.fixture
def writer(fleet):
    """A server that has lost the definition of local.t, whose part is on the pool's disk."""
    [server] = fleet.start_servers({"writer": []})
    run_statements(
        server,
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'default'",
        f"CREATE TABLE local.t {MERGE_TREE}",
        "INSERT INTO local.t VALUES (1)",
    )
    server.stop_with_member()
    server.restart_with_member(empty_disk=True)
    return server


def test_drop_of_the_database_removes_the_parts_of_its_lost_tables(writer):
    writer.run_query("DROP DATABASE local SYNC")
    with xfail_known_bug("disk_loss_leaves_local_database_parts"):
        assert list_part_directories(writer) == []


def test_lost_table_can_be_attached_and_dropped(writer):
    [part_directory] = list_part_directories(writer)
    writer.run_query(f"ATTACH TABLE local.t UUID '{part_directory.parent.name}' {MERGE_TREE}")
    assert writer.run_query("SELECT id FROM local.t") == [[1]]
    writer.run_query("DROP TABLE local.t SYNC")
    assert list_part_directories(writer) == []
