"""Dropped bytes leave the bucket and the caches, and the operator sees what retains them."""

import json

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables
from harness import make_part_files, map_in_parallel, wait_until
from mount_support import publish_part
from pool_checks import assert_members_hold, get_blob_bytes, wait_for_parts
from pool_objects import read_object

# Part 30 is too large to be fetched with its manifest, which would cache it only in memory.
FILES_BY_PART = {
    ("t", str(index)): {"data": f"secret-{index}-".encode() * (14_000 if index == 30 else 5_000)}
    for index in range(64)
}
SECRET = b"secret-30-"


def start_members_with_shared_packs(start_cluster, *arguments):
    cluster = start_cluster(latency="s3", lease_ttl="5s", gc_grace="1s")
    (writer,), readers = cluster.start_fleet(1, 2, arguments=arguments)
    map_in_parallel(
        lambda part: writer.client.insert_part(*part, FILES_BY_PART[part]),
        FILES_BY_PART,
        thread_count=64,
    )
    for reader in readers:
        wait_for_parts(reader, FILES_BY_PART)
    return cluster, writer, readers


def is_in_bucket(cluster):
    return any(SECRET in read_object(cluster, key) for key in cluster.store.list_objects())


def is_on_disk(member, content=SECRET):
    def has_content(path):
        try:
            return content in path.read_bytes()
        except FileNotFoundError:
            return False

    return any(map(has_content, member.state_directory.glob("cache/*/*")))


def fill_cache(reader):
    assert_members_hold([reader], FILES_BY_PART)
    wait_until(lambda: is_on_disk(reader), "the cache fills")


def test_erase_names_a_snapshot_and_then_empties_the_bucket_and_the_caches(start_cluster):
    cluster, writer, (reader, _) = start_members_with_shared_packs(start_cluster, "--no-gc")
    fill_cache(reader)
    cluster.run_cli("snapshot", "create", "nightly", "--server", writer.url)
    writer.client.drop_part("t", "30")
    with pytest.raises(ConflictError, match="snapshot writer-0@nightly"):
        reader.client.collect_garbage(erase=True)
    cluster.run_cli("snapshot", "delete", "nightly", "--server", writer.url)

    assert "is erased" in cluster.run_cli("gc", "--erase", *cluster.pool_arguments).stdout

    assert not is_in_bucket(cluster)
    assert not is_on_disk(reader)
    remaining = {part: files for part, files in FILES_BY_PART.items() if part != ("t", "30")}
    assert_members_hold([writer, reader], remaining)


def test_erase_empties_the_disk_cache_of_a_standby_and_ignores_a_killed_one(start_cluster):
    # The default eviction comes 12 grace windows after the standby's start.
    cluster = start_cluster(lease_ttl="5s", gc_grace="2s")
    first = cluster.start_member("writer")
    first.client.insert_part("t", "30", FILES_BY_PART["t", "30"])
    first.client.insert_part("u", "p", {"data": b"live" * 100_000})
    first.terminate()
    first.restart(empty_disk=True)
    first.client.read_part("t", "30")
    first.client.read_part("u", "p")
    wait_until(lambda: is_on_disk(first) and is_on_disk(first, b"livelive"), "the cache fills")
    first.terminate()
    holder = cluster.start_member("writer")
    first.restart(wait=False)
    killed = cluster.start_member("writer", state="standby")
    wait_until(lambda: first.client.get_status().state == "standby", "it is a standby")
    for _ in range(2):
        holder.client.collect_garbage()
    killed.kill()
    assert is_on_disk(first)

    holder.client.drop_part("t", "30")
    holder.client.collect_garbage(erase=True)

    assert not is_on_disk(first)
    assert is_on_disk(first, b"livelive")


@pytest.mark.long
def test_dropped_bytes_leave_by_default_and_live_ones_stay_cached(start_cluster):
    cluster, writer, (reader, _) = start_members_with_shared_packs(start_cluster, "--no-gc")
    fill_cache(reader)
    position = writer.client.insert_part("u", "p", {"data": b"live" * 100_000}).position
    reader.client.read_part("u", "p", min_position=position)
    writer.client.drop_part("t", "30")

    for _ in range(18):
        writer.client.collect_garbage()

    assert not is_in_bucket(cluster)
    live_bytes = sum(table.bytes for table in writer.client.list_tables())
    assert get_blob_bytes(cluster) < 1.01 * live_bytes
    wait_until(lambda: not is_on_disk(reader), "the cache evicts the part")
    assert is_on_disk(reader, b"livelive")


def test_replicas_of_a_dropped_member_are_repacked_once(start_cluster):
    cluster, writer, readers = start_members_with_shared_packs(start_cluster)
    stored_bytes = get_blob_bytes(cluster)
    assert writer.terminate() == 0
    cluster.run_cli("member", "drop", writer.name, "--to", readers[0].name, *cluster.pool_arguments)
    kept = {part: files for part, files in FILES_BY_PART.items() if int(part[1]) % 8 == 0}
    map_in_parallel(lambda part: readers[0].client.drop_part(*part), FILES_BY_PART.keys() - kept)

    wait_until(lambda: get_blob_bytes(cluster) < stored_bytes / 6, "one copy remains", timeout=120)

    assert_members_hold(readers, kept)


def test_du_and_status_report_what_stopped_members_retain(cluster):
    (writer,), readers = cluster.start_fleet(1, 2, arguments=["--no-gc"])
    writer.client.insert_part("t", "p", make_part_files("p", size=1 << 20))
    for reader in readers:
        wait_for_parts(reader, [("t", "p")])
        assert reader.terminate() == 0
    writer.client.drop_part("t", "p")
    writer.client.collect_garbage()

    usage = json.loads(cluster.run_cli("du", "--json", "--server", writer.url).stdout)
    assert usage["retained_bytes"] == get_blob_bytes(cluster)
    assert "reader-1, stopped for" in cluster.run_cli("du", *cluster.pool_arguments).stdout
    status = cluster.run_cli("status", "--server", writer.url).stdout
    assert status.count("retains 1.0 MiB in 1 part") == 2


def test_grace_window_changes_for_every_member(cluster, member):
    assert "1m30s" in cluster.run_cli("gc", "grace", "90s", *cluster.pool_arguments).stdout
    assert member.client.request_json("GET", "/v1/gc")["grace_seconds"] == 90
    member.client.set_grace_window(120)
    assert "2m" in cluster.run_cli("gc", "status", *cluster.pool_arguments).stdout
    assert cluster.run_cli("gc", "grace", "0s", "--server", member.url, check=False).returncode != 0


def test_erasure_names_a_follower_whose_clickhouse_is_down(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t SELECT rand64() FROM numbers(100000)")
    wait_for_rows(reader, "SELECT count() FROM d.t", [[100000]])
    reader.kill()
    writer.run_query("DROP TABLE d.t SYNC")
    result = fleet.cluster.run_cli("gc", "--erase", "--server", writer.member.url, check=False)
    assert "ClickHouse of member=reader still holds dropped parts" in result.stderr
    assert "member=writer" not in result.stderr


def test_directory_that_was_committed_empty_retains_no_blob(start_cluster):
    cluster = start_cluster(lease_ttl="5s", gc_grace="1s")
    member = cluster.start_member("writer", mount=True, arguments=["--no-gc"])
    (member.mount / "t").mkdir()
    wait_for_parts(member, {(".mount.writer", "t/")})
    for part in ["30", "31"]:
        publish_part(member.mount / "t", part, FILES_BY_PART["t", part])
    member.client.drop_part("t", "30")

    member.client.collect_garbage(erase=True)

    assert not is_in_bucket(cluster)
