"""Assertions that several system tests share."""

import json

from format_fixture import restore_objects
from harness import BLOB_PREFIX, BUCKET, ROOT_DIRECTORY, map_in_parallel, wait_until

# A blob is dead three generations after its last ref. The other rounds cover follower lag.
MAX_RECLAMATION_ROUNDS = 8


def list_all_parts(member):
    """Returns the set of (table, part)."""
    tables = member.client.list_tables()
    return {
        (table.name, part.name) for table in tables for part in member.client.list_parts(table.name)
    }


def wait_for_parts(member, expected_parts):
    """Waits until `member` lists exactly `expected_parts`, a collection of (table, part)."""
    wait_until(
        lambda: list_all_parts(member) == set(expected_parts),
        f"{member} lists the {len(expected_parts)} expected parts",
        interval=0.2,
    )


def assert_members_hold(members, files_by_part):
    """Requires that each member has, right now, exactly these parts with exactly these files."""

    def check_part(member_and_part):
        member, part = member_and_part
        is_equal = member.client.read_part(*part) == files_by_part[part]
        assert is_equal, f"{member} returned wrong content for {part}"

    for member in members:
        assert list_all_parts(member) == set(files_by_part), member
    pairs = [(member, part) for part in files_by_part for member in members]
    map_in_parallel(check_part, pairs, thread_count=64)


def get_blob_bytes(cluster):
    return sum(cluster.store.list_objects(BLOB_PREFIX).values())


def count_blob_uploads(cluster, member):
    statistics = cluster.emulator.get_statistics(BLOB_PREFIX)["by_access_key"]
    return statistics.get(member.access_key, {"requests": {"PUT": 0}})["requests"]["PUT"]


def collect_dead_blobs(member):
    """Runs enough rounds to delete every blob that is unreferenced now."""
    for _ in range(4):
        member.client.collect_garbage()


def assert_all_blobs_are_collected(cluster, member):
    for _ in range(MAX_RECLAMATION_ROUNDS):
        member.client.collect_garbage()
        if not (blobs := cluster.store.list_objects(BLOB_PREFIX)):
            return
    raise AssertionError(f"{len(blobs)} blobs remain: {sorted(blobs)[:10]}")


def restore_fixture(cluster, fixture_name):
    """Makes a copy of the fixture's pool that of `cluster`, and returns its expected.json."""
    directory = ROOT_DIRECTORY / "tests/fixtures" / fixture_name
    restore_objects(cluster, directory, "restored")
    cluster.pool_arguments = ["--pool", f"s3://{BUCKET}/restored", "--endpoint", cluster.store.url]
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)
    return json.loads((directory / "expected.json").read_text())
