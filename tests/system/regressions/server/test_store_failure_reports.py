"""A failure of the store is classified, counted and reported correctly."""

import json
import os
import re
import time
from contextlib import suppress

import pytest
import urllib3

from blobpool import BlobpoolError, Drop, TransientError
from harness import BLOB_PREFIX, POOL_PREFIX, make_part_files, wait_until
from pool_objects import delete_object, get_head_key, insert_and_list_blobs


def wait_for_faults(cluster, fault_count):
    expected_count = cluster.emulator.get_statistics()["fault_count"] + fault_count
    wait_until(
        lambda: cluster.emulator.get_statistics()["fault_count"] >= expected_count,
        f"fault_count={expected_count}",
    )


@pytest.mark.parametrize("status", [405, 501])
def test_outage_with_any_status_gives_a_transient_error(cluster, member, status):
    insert_and_list_blobs(cluster, member, "p", make_part_files("p", size=1 << 20))

    with (
        cluster.emulator.inject_fault("error", status=status, key_prefix=BLOB_PREFIX),
        pytest.raises(BlobpoolError) as failure,
    ):
        member.make_client(retry_timeout=0).read_file("t", "p", "c0.bin")

    assert isinstance(failure.value, TransientError)


def test_denied_requests_count_as_failures(cluster, member):
    def get_failure_count():
        metrics = urllib3.request("GET", f"{member.url}/metrics").data.decode()
        pattern = r"^blobpool_store_failed_requests_total.* (\S+)$"
        return sum(map(float, re.findall(pattern, metrics, re.MULTILINE)))

    initial_count = get_failure_count()
    with cluster.emulator.inject_fault("error", status=403):
        wait_for_faults(cluster, 10)

    assert get_failure_count() >= initial_count + 5


def test_damage_in_transit_of_one_byte_is_transient(cluster, member):
    insert_and_list_blobs(cluster, member, "p", {"count": b"7"})
    client = member.make_client(retry_timeout=0)
    permanent_error = None

    with cluster.emulator.inject_fault("corrupt_body", key_prefix=BLOB_PREFIX):
        try:
            for _ in range(3000):
                with suppress(TransientError):
                    assert client.read_file("t", "p", "count") == b"7"
        except BlobpoolError as error:
            permanent_error = error

    assert permanent_error is None


def test_deep_repair_keeps_parts_that_are_damaged_in_transit(cluster, member):
    parts = {f"p{index}": {"count": bytes([index])} for index in range(50)}
    for name, files in parts.items():
        insert_and_list_blobs(cluster, member, name, files)
    member.terminate()

    with cluster.emulator.inject_fault("corrupt_body", key_prefix=BLOB_PREFIX):
        result = cluster.run_cli("repair", "--deep", *cluster.pool_arguments, check=False)

    assert result.returncode == os.EX_TEMPFAIL
    member.restart()
    assert {name: member.client.read_part("t", name) for name in parts} == parts


def test_pool_is_not_healthy_while_its_rounds_fail(cluster, member):
    def get_health_during_retry():
        result = cluster.run_cli("status", "--json", "--server", member.url, check=False)
        health = json.loads(result.stdout)
        has_store_problem = any(entry["kind"].startswith("store_") for entry in health["problems"])
        is_retrying = health["collector"]["progress"]["phase"].startswith("retrying")
        return is_retrying and not has_store_problem and health

    with cluster.emulator.inject_fault("error", status=403, operations=["list"]):
        member.client.insert_part("t", "p", {"data": b"1"})
        member.client.drop_part("t", "p")
        health = wait_until(get_health_during_retry, "only the collector fails", interval=0.5)

    assert any(entry["kind"].startswith("collector_") for entry in health["problems"])


def test_leader_with_an_expired_lease_deletes_nothing_after_a_pause(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    leader = cluster.start_member("leader")
    cluster.run_cli("gc", "limit", "2", "--server", leader.url)
    names = [f"p{index}" for index in range(200)]
    for name in names:
        leader.client.insert_part("t", name, make_part_files(name))

    def count_blobs():
        return len(cluster.store.list_objects(BLOB_PREFIX))

    blob_count = count_blobs()
    leader.client.commit_transaction([Drop("t", name) for name in names])
    wait_until(lambda: count_blobs() < blob_count, "the deletes have started", interval=0.5)
    with cluster.emulator.inject_fault(
        "throttle", access_key=leader.access_key, key_prefix=f"{POOL_PREFIX}/pool/state"
    ):
        wait_for_faults(cluster, 1)
        cluster.run_cli("gc", "pause", *cluster.pool_arguments)
        blob_count = count_blobs()
        with suppress(TimeoutError):
            wait_until(lambda: count_blobs() < blob_count, "a blob is deleted", timeout=30)

    assert count_blobs() == blob_count


def test_member_with_a_mount_survives_the_repair_of_its_head(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    member = cluster.start_member("writer", mount=True)
    member.client.insert_part("t", "p", {"data": b"1"})
    delete_object(cluster, get_head_key(cluster, "writer"))
    wait_until(lambda: "head_saved" in member.read_log(), "the member has saved its head")

    cluster.run_cli("repair", *cluster.pool_arguments)
    with suppress(TimeoutError):
        wait_until(lambda: not member.is_running(), "the member exits", timeout=30)
        member.wait_for_exit()

    assert member.is_running()


def test_outage_longer_than_the_retention_keeps_earlier_snapshots(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    schedule = ["--snapshot-interval", "3s", "--snapshot-retention", "12s"]
    member = cluster.start_member("writer", arguments=schedule)
    member.client.insert_part("t", "p", {"data": b"1"})

    def list_snapshot_names():
        return {snapshot.name for snapshot in member.client.list_snapshots()}

    earlier_names = wait_until(list_snapshot_names, "a snapshot exists")
    with cluster.emulator.inject_fault("error", status=500):
        time.sleep(15)
    wait_until(lambda: len(list_snapshot_names() - earlier_names) >= 3, "3 new snapshots exist")

    assert list_snapshot_names() & earlier_names
