"""Equal content is stored once, and lives until its last ref is dropped."""

import pytest

from harness import make_part_files
from pool_checks import assert_all_blobs_are_collected, collect_dead_blobs, get_blob_bytes

PART_SIZE = 24_000_000
# Manifests and small files may be stored again.
METADATA_ALLOWANCE = 200_000


@pytest.fixture(scope="module")
def files():
    return make_part_files("shared", size=PART_SIZE, column_count=2)


def test_equal_parts_in_two_tables_are_stored_once(any_store_cluster, files):
    client = any_store_cluster.start_member("writer").client

    client.insert_part("first", "p", files)
    client.insert_part("second", "p", files)

    assert PART_SIZE <= get_blob_bytes(any_store_cluster) < PART_SIZE + METADATA_ALLOWANCE
    assert client.read_part("second", "p") == files


def test_content_of_two_writers_is_stored_once_and_outlives_its_uploader(any_store_cluster, files):
    cluster = any_store_cluster
    first = cluster.start_member("first")
    first.client.insert_part("events", "p", files)
    second = cluster.start_member("second")
    # A round indexes the first copy, so the lookup does not depend on timing.
    second.client.collect_garbage()
    second.client.collect_garbage()

    second.client.insert_part("copy", "p", files)
    assert get_blob_bytes(cluster) < PART_SIZE + METADATA_ALLOWANCE

    first.client.drop_part("events", "p")
    collect_dead_blobs(first)
    second.restart(empty_disk=True)
    assert second.client.read_part("copy", "p") == files

    second.client.drop_part("copy", "p")
    assert_all_blobs_are_collected(cluster, first)


def test_mutation_uploads_only_the_changed_column(any_store_cluster, files):
    cluster = any_store_cluster
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    writer.client.insert_part("events", "p_0", files)
    changed_files = {"c1.bin": make_part_files("mutation", size=1_000_000)["c0.bin"]}
    initial_bytes = get_blob_bytes(cluster)

    writer.client.insert_part(
        "events", "p_1", changed_files, base="p_0", remove=["count.txt"], replace=["p_0"]
    )

    assert get_blob_bytes(cluster) - initial_bytes < 1_000_000 + 65_536
    collect_dead_blobs(writer)
    assert get_blob_bytes(cluster) < PART_SIZE * 0.8
    writer.restart(empty_disk=True)
    expected_files = files | changed_files
    del expected_files["count.txt"]
    assert writer.client.read_part("events", "p_1") == expected_files


def test_content_that_was_collected_can_be_inserted_again(any_store_cluster, files):
    writer = any_store_cluster.start_member("writer")
    writer.client.insert_part("events", "p", files)
    writer.client.drop_part("events", "p")
    assert_all_blobs_are_collected(any_store_cluster, writer)

    writer.client.insert_part("events", "p", files)

    writer.restart(empty_disk=True)
    assert writer.client.read_part("events", "p") == files
