"""Members with enough refs to share runs, load them on demand and stream listings."""

import re
import subprocess

import pytest

from harness import make_environment, wait_until
from harness.process import BIN_DIRECTORY
from pool_objects import get_head_key, inspect_object

REF_COUNT = 20_000
NODE_PREFIX = "pool/logs/shared/"
TABLE = "writer_0"
PART_NAMES = sorted(f"all_{number}_{number}_0" for number in range(1, REF_COUNT + 1))


@pytest.fixture
def writer(cluster):
    command = [BIN_DIRECTORY / "fill-refs", *cluster.pool_arguments, "--member", "writer"]
    command += ["--ref-count", str(REF_COUNT), "--table-count", "1", "--content-count", "64"]
    subprocess.run(command, env=make_environment(cluster.store.get_credentials()), check=True)
    member = cluster.start_member("writer", arguments=["--no-gc"])
    key = get_head_key(cluster, "writer")

    def has_checkpoint():
        # The log becomes a checkpoint when it leaves the retention window.
        member.client.collect_garbage()
        return re.search(r"ref_count\W+[1-9]\d{4}", inspect_object(cluster, key))

    # An earlier follower would replay the log, and share no node.
    wait_until(has_checkpoint, "the head names a checkpoint of at least 10,000 refs")
    return member


def list_part_names(member):
    return [part.name for part in member.client.list_parts(TABLE)]


def get_log_bytes(cluster, member):
    statistics = cluster.emulator.get_statistics("pool/logs/")["by_access_key"]
    return statistics.get(member.access_key, {"bytes_received": 0})["bytes_received"]


def test_new_follower_copies_few_refs_and_streams_them_all(cluster, writer):
    follower = cluster.start_member("follower", follow=["writer"])

    assert (
        get_log_bytes(cluster, follower) < sum(cluster.store.list_objects(NODE_PREFIX).values()) / 2
    )
    assert list_part_names(follower) == PART_NAMES
    page = follower.client.request_json("GET", f"/v1/tables/{TABLE}/parts?limit=15000")
    assert (len(page["parts"]), page["next_start_after"]) == (15_000, PART_NAMES[14_999])


def test_snapshot_is_restored_after_a_restart_on_an_empty_disk(cluster, writer):
    cluster.run_cli("snapshot", "create", "all", "--server", writer.url)
    files = writer.client.read_part(TABLE, PART_NAMES[7])
    writer.client.drop_part(TABLE, PART_NAMES[7])
    writer.client.insert_part(TABLE, "new", files)
    writer.terminate()
    writer.restart(empty_disk=True)

    cluster.run_cli("snapshot", "restore", "all", "--server", writer.url)
    cluster.run_cli("snapshot", "delete", "all", "--server", writer.url)

    assert list_part_names(writer) == PART_NAMES
    assert writer.client.read_part(TABLE, PART_NAMES[7]) == files
    cluster.run_cli("fsck", *cluster.pool_arguments)


def test_restart_reads_nodes_from_the_disk_unless_they_are_damaged(cluster, writer):
    follower = cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"])

    def count_node_reads():
        statistics = cluster.emulator.get_statistics(NODE_PREFIX)["by_access_key"]
        return statistics.get("follower", {"requests": {"GET": 0}})["requests"]["GET"]

    def is_restart_local():
        initial_count = count_node_reads()
        follower.restart()
        assert list_part_names(follower) == PART_NAMES
        return count_node_reads() == initial_count

    wait_until(is_restart_local, "a restart reads no node from the bucket")
    follower.kill()
    for path in (follower.state_directory / "nodes").iterdir():
        path.write_bytes(path.read_bytes()[::-1])
    assert not is_restart_local()
