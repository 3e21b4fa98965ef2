"""`blobpool repair`, on the bucket and through a member."""

import pytest

from clickhouse_checks import run_statements
from harness import BLOB_PREFIX, make_part_files, wait_until
from pool_checks import assert_members_hold, list_all_parts, wait_for_parts
from pool_objects import delete_object, flip_bit, get_head_key, insert_and_list_blobs

# One large file: small ones are fetched with the manifest, and cached only in memory.
FILES = {"c0.bin": make_part_files("cached", size=3_000_000)["c0.bin"]}
CACHE_TAG_SIZE = 8


@pytest.fixture
def writer(cluster):
    return cluster.start_member("writer", arguments=["--no-gc"])


@pytest.fixture
def reader(cluster, writer):
    return cluster.start_member("reader", follow=["writer"], arguments=["--no-gc"])


def is_cached_on_disk(member, chunk):
    """A cache file has the chunk, a marker byte per block, and a tag. Markers are written last."""
    contents = (path.read_bytes() for path in member.state_directory.glob("cache/*/*"))
    return any(
        content.startswith(chunk) and all(content[len(chunk) : -CACHE_TAG_SIZE])
        for content in contents
    )


def test_repair_restores_cached_bytes_and_drops_only_the_lost_part(cluster, writer, reader):
    (cached_key,) = insert_and_list_blobs(cluster, writer, "cached", FILES)
    (lost_key,) = insert_and_list_blobs(
        cluster, writer, "lost", make_part_files("lost", size=400_000)
    )
    wait_for_parts(reader, [("t", "cached"), ("t", "lost")])
    assert reader.client.read_part("t", "cached") == FILES
    wait_until(lambda: is_cached_on_disk(reader, FILES["c0.bin"]), "the background write ends")
    assert reader.terminate() == 0
    reader.restart()
    # A periodic eviction during the insert removes the manifest, which has no ref yet.
    writer.client.get_part("t", "cached")
    delete_object(cluster, cached_key)
    delete_object(cluster, lost_key)

    plan = writer.client.repair_pool(dry_run=True)
    assert [part["refs"] for part in plan["lost_parts"]] == [["reader:t/lost", "writer:t/lost"]]
    refused = cluster.run_cli_on_terminal("n", "repair", *cluster.pool_arguments)
    assert refused.returncode == 1
    assert "would drop a part" in refused.stderr
    assert ("t", "lost") in list_all_parts(writer)
    assert (
        "writer:t/lost"
        in cluster.run_cli_on_terminal("y", "repair", *cluster.pool_arguments).stdout
    )

    assert (
        cluster.run_cli("repair", "--deep", "--server", reader.url).stdout == "nothing to repair\n"
    )
    writer.client.collect_garbage()
    writer.restart()
    assert_members_hold([writer, reader], {("t", "cached"): FILES})


def test_repair_rebuilds_a_damaged_head_from_a_follower(cluster, writer, reader):
    writer.client.insert_part("t", "old", FILES)
    wait_for_parts(reader, [("t", "old")])
    assert writer.terminate() == 0
    flip_bit(cluster, get_head_key(cluster, "writer"))

    output = cluster.run_cli("repair", *cluster.pool_arguments).stdout

    assert "rebuilt member writer from its log, member reader" in output
    writer.restart()
    writer.client.insert_part("t", "new", FILES)
    writer.client.collect_garbage()
    wait_for_parts(reader, [("t", "old"), ("t", "new")])
    assert_members_hold([writer, reader], {("t", "old"): FILES, ("t", "new"): FILES})


def test_repair_rebuilds_a_clickhouse_definition_from_its_ref(fleet):
    cluster = fleet.cluster
    [server] = fleet.start_servers({"writer": []}, arguments=["--no-gc"])
    run_statements(server, "CREATE DATABASE d", "CREATE TABLE d.t (id UInt64) ORDER BY id")
    server.stop_with_member()
    for key in cluster.store.list_objects(BLOB_PREFIX):
        delete_object(cluster, key)
    server.restart_with_member(empty_disk=True)
    server.run_query("INSERT INTO d.t VALUES (1)")

    report = server.member.client.repair_pool()

    assert report["rebuilt_blobs"] and not report["lost_parts"]
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)
    server.restart_with_member()
    assert server.run_query("SELECT id FROM d.t") == [[1]]
