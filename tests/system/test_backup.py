"""`blobpool backup`, and members on the copy."""

import base64
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import count_detached_parts, run_statements, summarize_table, wait_for_result
from harness import BLOB_PREFIX, BUCKET, POOL_URL, make_part_files, wait_until
from harness.clickhouse_fleet import Fleet
from pool_objects import flip_bit, get_head_key, insert_and_list_blobs, read_object, write_object

COPY_URL = f"s3://{BUCKET}/copy"


def back_up(cluster, target, check=True):
    """`target` is the Cluster of another store, or a URL in the same one."""
    is_url = isinstance(target, str)
    arguments = [target] if is_url else [POOL_URL, "--to-endpoint", target.store.url]
    result = cluster.run_cli(
        "backup", *cluster.pool_arguments, "--json", "--to", *arguments, check=check
    )
    return json.loads(result.stdout)


def start_on_copy(cluster, name):
    member = cluster.create_member(name)
    member.command = [COPY_URL if word == POOL_URL else word for word in member.command]
    member.restart()
    return member


def test_second_run_copies_only_the_churn_on_the_server(any_store_cluster):
    cluster = any_store_cluster
    client = cluster.start_member("writer").client
    parts = {name: make_part_files(name, size=1_000_000) for name in "abcd"}
    for name in "abc":
        client.insert_part("events", name, parts[name])
    first = back_up(cluster, COPY_URL)
    client.insert_part("events", "d", parts["d"])
    second = back_up(cluster, COPY_URL)

    assert 3_000_000 < first["copied_bytes"] < 3_100_000
    assert 1_000_000 < second["copied_bytes"] < 1_100_000
    has_checksums = "ChecksumCRC32C" in cluster.store.make_s3_client().head_object(
        Bucket=BUCKET, Key=min(cluster.store.list_objects(BLOB_PREFIX)), ChecksumMode="ENABLED"
    )
    for report in (first, second):
        assert report["downloaded_bytes"] == (0 if has_checksums else report["copied_bytes"])
    copy = start_on_copy(cluster, "writer").client
    assert {name: copy.read_part("events", name) for name in parts} == parts


def test_backup_overwrites_nothing_that_exists_only_in_its_target(cluster, member):
    member.client.insert_part("events", "a", {"data": b"a"})
    assert "not a backup" in back_up(cluster, POOL_URL, check=False)["error"]["message"]
    back_up(cluster, COPY_URL)
    copy = start_on_copy(cluster, "writer")
    assert "runs on the backup" in back_up(cluster, COPY_URL, check=False)["error"]["message"]
    copy.terminate()
    back_up(cluster, COPY_URL)

    copy.restart()
    copy.client.insert_part("events", "b", {"data": b"b"})
    copy.terminate()
    assert "has written" in back_up(cluster, COPY_URL, check=False)["error"]["message"]
    assert [part.name for part in member.client.list_parts("events")] == ["a"]


def test_missing_blob_fails_the_backup(cluster, member):
    member.client.insert_part("events", "a", make_part_files("a", size=1_000_000))
    member.terminate()
    for key in cluster.store.list_objects(BLOB_PREFIX):
        cluster.store.make_s3_client().delete_object(Bucket=BUCKET, Key=key)
    assert back_up(cluster, COPY_URL, check=False)["error"]["code"] == "corrupt"
    result = cluster.run_cli(
        "fsck", "--pool", COPY_URL, "--endpoint", cluster.store.url, check=False
    )
    assert "has not been completed" in result.stderr


@pytest.mark.parametrize("is_same_store", [True, False])
@pytest.mark.parametrize("size", [50_000, 1_000_000, 20_000_000])
def test_damaged_blob_fails_every_run_until_it_is_restored(start_cluster, size, is_same_store):
    cluster = start_cluster()
    other = cluster if is_same_store else start_cluster(initialize=False)
    target, url = (COPY_URL, COPY_URL) if is_same_store else (other, POOL_URL)
    fsck_arguments = ["fsck", "--deep", "--json", "--pool", url, "--endpoint", other.store.url]
    member = cluster.start_member("writer", arguments=["--no-gc"])
    insert_and_list_blobs(cluster, member, "a", make_part_files("a"))
    back_up(cluster, target)
    keys = insert_and_list_blobs(cluster, member, "b", make_part_files("b", size=size))
    head_key = get_head_key(cluster, "writer")
    wait_until(lambda: len(read_object(cluster, head_key)) < 50_000, "the head carries no blob")
    member.terminate()
    key = max(keys, key=cluster.store.list_objects(BLOB_PREFIX).get)
    content = read_object(cluster, key)
    flip_bit(cluster, key)

    for _ in range(2):
        error = back_up(cluster, target, check=False)["error"]
        assert error["code"] == "corrupt"
        assert f"{key.removeprefix(BLOB_PREFIX)} is damaged" in error["message"]
    assert json.loads(other.run_cli(*fsck_arguments).stdout)["ref_count"] == 1

    write_object(cluster, key, content)
    back_up(cluster, target)
    assert json.loads(other.run_cli(*fsck_arguments).stdout)["ref_count"] == 2


def encode_crc32c(content):
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return base64.b64encode((checksum ^ 0xFFFFFFFF).to_bytes(4, "big")).decode()


def test_damaged_blob_does_not_replace_a_copy_that_the_listing_omits(cluster, member):
    emulator = cluster.emulator
    (key,) = insert_and_list_blobs(cluster, member, "a", make_part_files("a", size=300_000))
    assert back_up(cluster, COPY_URL)["downloaded_bytes"] == 0
    # Unlike flip_bit(), this leaves the object with a stored CRC-32C.
    content = b"damage" + read_object(cluster, key)[len(b"damage") :]
    cluster.store.make_s3_client().put_object(
        Bucket=BUCKET, Key=key, Body=content, ChecksumCRC32C=encode_crc32c(content)
    )
    with emulator.inject_fault("omit_list_keys", key_prefix="copy/blobs/"):
        assert back_up(cluster, COPY_URL, check=False)["error"]["code"] == "corrupt"
    cluster.run_cli("fsck", "--deep", "--pool", COPY_URL, "--endpoint", cluster.store.url)


def test_damage_in_dead_space_does_not_fail_the_backup(cluster):
    member = cluster.start_member("writer", arguments=["--no-gc"])
    (key,) = insert_and_list_blobs(
        cluster, member, "a", {"dead": bytes(900_000), "live": b"x" * 100_000}
    )
    member.client.insert_part("t", "b", {}, base="a", replace=["a"], remove=["dead"])
    flip_bit(cluster, key)
    back_up(cluster, COPY_URL)
    assert start_on_copy(cluster, "writer").client.read_part("t", "b") == {"live": b"x" * 100_000}


def test_run_replaces_a_blob_that_fsck_has_found_damaged_in_the_copy(cluster, member):
    member.client.insert_part("events", "a", make_part_files("a", size=1_000_000))
    back_up(cluster, COPY_URL)
    for key, size in cluster.store.list_objects("copy/blobs/").items():
        cluster.store.make_s3_client().put_object(Bucket=BUCKET, Key=key, Body=bytes(size))
    fsck_arguments = ["fsck", "--deep", "--pool", COPY_URL, "--endpoint", cluster.store.url]
    assert "corrupt" in cluster.run_cli(*fsck_arguments, check=False).stderr
    back_up(cluster, COPY_URL)
    cluster.run_cli(*fsck_arguments)


def test_collector_keeps_a_copy_that_is_under_the_pools_prefix(cluster, member):
    member.client.insert_part("events", "a", make_part_files("a", size=1_000_000))
    urls = [f"{POOL_URL}/{directory}" for directory in ("blobs", "index", "logs")]
    for url in urls:
        back_up(cluster, url)
    for _ in range(4):
        cluster.run_cli("gc", "--full", "--server", member.url)
    for url in urls:
        cluster.run_cli("fsck", "--pool", url, "--endpoint", cluster.store.url)


@pytest.mark.parametrize("etag", ["md5", "random"])
def test_backup_to_another_store_is_consistent_beside_merges(start_cluster, etag):
    cluster, other = (
        start_cluster(emulator_arguments=["--etag", etag]),
        start_cluster(initialize=False),
    )
    follows = {"left": ["right"], "right": ["left"]}
    writers = [cluster.start_member(name, follow=rules) for name, rules in follows.items()]
    acknowledged = dict.fromkeys(follows, 0)
    is_stopping = threading.Event()

    def make_files(table, number):
        return make_part_files(f"{table}{number}", size=300_000 if int(number) % 2 else 3000)

    def merge_parts(writer):
        for number in itertools.count(1):
            files = make_files(writer.name, number)
            writer.client.insert_part(writer.name, str(number), files, replace=[str(number - 1)])
            acknowledged[writer.name] = number
            if is_stopping.wait(0.05):
                return

    for writer in writers:
        writer.client.insert_part(writer.name, "0", make_files(writer.name, 0))
    writers[0].client.insert_part("fixed", "1", make_files("fixed", 1))
    with ThreadPoolExecutor() as executor:
        merges = [executor.submit(merge_parts, writer) for writer in writers]
        try:
            with cluster.emulator.inject_fault(
                "corrupt_body", access_key="admin", key_prefix=BLOB_PREFIX, max_count=2
            ):
                for _ in range(3):
                    writers[0].client.collect_garbage()
                    expected = dict(acknowledged)
                    back_up(cluster, other)
        finally:
            is_stopping.set()
        for merge in merges:
            merge.result()

    cluster.store.kill()
    for member in [other.start_member(name, follow=rules) for name, rules in follows.items()]:
        for table in follows:
            [part] = member.client.list_parts(table)
            assert int(part.name) >= expected[table]
            assert member.client.read_part(table, part.name) == make_files(table, part.name)
    other.run_cli("gc", *other.pool_arguments)
    other.run_cli("fsck", "--deep", *other.pool_arguments)


@pytest.mark.fleet
def test_clickhouse_fleet_survives_the_loss_of_its_bucket(fleet, start_cluster):
    follows = {"writer": [], "reader": ["writer"]}
    writer, _ = fleet.start_servers(follows)
    run_statements(
        writer,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (id UInt64) ENGINE = MergeTree ORDER BY id",
        "INSERT INTO d.t SELECT cityHash64(number) FROM numbers(100000)",
        "DELETE FROM d.t WHERE id % 3 = 0",
        "INSERT INTO d.t VALUES (1)",
    )
    expected = summarize_table(writer, "d.t")
    other = start_cluster(initialize=False)
    back_up(fleet.cluster, other)
    fleet.cluster.store.kill()

    with Fleet(other) as restored:
        writer, reader = restored.start_servers(follows)
        assert summarize_table(writer, "d.t") == expected
        writer.run_query("INSERT INTO d.t VALUES (2)")
        wait_for_result(lambda: summarize_table(reader, "d.t"), summarize_table(writer, "d.t"))
        assert count_detached_parts(writer) == 0
