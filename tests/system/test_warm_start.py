"""A server that starts on its previous disk loads its parts without the store."""

import pytest

from clickhouse_checks import wait_for_rows
from harness import BLOB_PREFIX, wait_until

PART_COUNT = 50
TEXT_SIZE = 20_000


def list_manifest_files(server):
    return list(server.member.state_directory.glob("manifests/*"))


@pytest.fixture
def servers(fleet):
    [writer], [reader] = fleet.start_writers_and_readers(1, 1, arguments=["--no-gc"])
    writer.run_query("CREATE DATABASE d")
    writer.run_query("CREATE TABLE d.t (id UInt64, text String) PARTITION BY id ORDER BY id")
    writer.run_query(
        f"INSERT INTO d.t SELECT number, randomString({TEXT_SIZE}) FROM numbers({PART_COUNT})"
    )
    wait_for_rows(reader, "SELECT count() FROM d.t", [[PART_COUNT]])
    wait_until(
        lambda: all(len(list_manifest_files(server)) >= PART_COUNT for server in (writer, reader)),
        "the manifests are on the disks",
    )
    return writer, reader


def count_blob_gets_of_start(fleet, server):
    def count_gets():
        return fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["requests"]["GET"]

    initial_count = count_gets()
    server.restart_with_member()
    wait_for_rows(server, "SELECT count() FROM d.t", [[PART_COUNT]])
    return count_gets() - initial_count


def test_start_needs_no_get_per_part(fleet, servers):
    for server in servers:
        server.stop_with_member()
    for server in servers:
        assert count_blob_gets_of_start(fleet, server) < PART_COUNT / 10
        server.stop_with_member()


def test_damaged_manifest_files_are_replaced(fleet, servers):
    writer, _ = servers
    for server in servers:
        server.stop_with_member()
    for index, path in enumerate(list_manifest_files(writer)):
        content = bytearray(path.read_bytes())
        offset = index * 97 % len(content)
        content[offset] ^= 0xFF
        path.write_bytes(content if index % 2 else content[:offset])
    initial_size = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_sent"]
    count_blob_gets_of_start(fleet, writer)
    downloaded_size = (
        fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_sent"] - initial_size
    )
    assert downloaded_size > PART_COUNT / 2 * TEXT_SIZE
    assert writer.fetch_value("SELECT sum(id) FROM d.t") == sum(range(PART_COUNT))
    writer.stop_with_member()
    initial_size = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_sent"]
    assert count_blob_gets_of_start(fleet, writer) < PART_COUNT / 10
    final_size = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_sent"]
    assert final_size - initial_size < PART_COUNT / 10 * TEXT_SIZE


def test_manifest_files_of_parts_dropped_during_a_stop_are_removed(servers):
    writer, reader = servers
    reader.stop_with_member()
    writer.run_query("DROP DATABASE d SYNC")
    reader.restart_with_member()
    wait_until(lambda: not any(map(list_manifest_files, servers)), "no manifest file remains")
