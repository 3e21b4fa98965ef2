"""`repair` loses nothing that is recoverable, and reports what it loses."""

import json
import os

import pytest

from blobpool import OutcomeUnknownError
from harness import ADMIN_ACCESS_KEY, POOL_PREFIX
from pool_checks import list_all_parts
from pool_objects import (
    delete_object,
    flip_bit,
    get_head_key,
    insert_and_list_blobs,
    inspect_object,
)

LOG_PREFIX = f"{POOL_PREFIX}/logs/"


def run_repair(cluster, *flags, check=True):
    return cluster.run_cli("repair", "--json", *flags, *cluster.pool_arguments, check=check)


@pytest.mark.parametrize("is_listing_incomplete", [False, True])
def test_head_repair_of_a_running_member_loses_nothing(start_cluster, is_listing_incomplete):
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    member = cluster.start_member("writer")
    member.client.insert_part("t", "p", {"data": b"1"})
    flip_bit(cluster, get_head_key(cluster, "writer"))
    if is_listing_incomplete:
        cluster.emulator.add_fault(
            "omit_list_keys", key_prefix=LOG_PREFIX, access_key=ADMIN_ACCESS_KEY, max_count=1
        )

    run_repair(cluster)

    member.wait_until_live()
    parts = list_all_parts(member)
    assert parts == {("t", "p")}


@pytest.mark.parametrize("is_standby", [False, True])
def test_repair_rebuilds_a_blob_from_any_running_process(start_cluster, is_standby):
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    member = cluster.start_member("writer")
    (key,) = insert_and_list_blobs(cluster, member, "p", {"data": os.urandom(1_000_000)})
    member.restart()
    member.client.read_part("t", "p")  # Fills the disk cache.
    successor = cluster.start_member("writer", state="standby") if is_standby else member
    member.terminate()
    if is_standby:
        successor.wait_until_live()
    member.start()
    member.wait_for_state("standby" if is_standby else "live")
    flip_bit(cluster, key)

    run_repair(cluster, "--deep")

    parts = list_all_parts(successor)
    assert parts == {("t", "p")}


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_repeated_repair_reports_the_dropped_part(start_cluster, is_interrupted):
    cluster = start_cluster(lease_ttl="5s")
    member = cluster.start_member("writer")
    (key,) = insert_and_list_blobs(cluster, member, "p", {"data": os.urandom(1_000_000)})
    member.client.collect_garbage()
    member.terminate()
    member.restart(empty_disk=True)
    delete_object(cluster, key)

    output = ""
    if is_interrupted:
        with cluster.emulator.inject_fault(
            "throttle", key_prefix=f"{POOL_PREFIX}/index/", access_key=ADMIN_ACCESS_KEY
        ):
            result = run_repair(cluster, check=False)
        output = result.stdout + result.stderr
    output += run_repair(cluster).stdout

    assert list_all_parts(member) == set()
    assert "writer:t/p" in output


@pytest.mark.parametrize("interface", ["python", "cli"])
def test_client_does_not_retry_an_error_that_names_losses(cluster, member, interface):
    (key,) = insert_and_list_blobs(cluster, member, "p", {"data": os.urandom(1_000_000)})
    member.client.collect_garbage()
    member.terminate()
    member.restart(empty_disk=True)
    delete_object(cluster, key)

    with cluster.emulator.inject_fault("throttle", key_prefix=f"{POOL_PREFIX}/index/"):
        if interface == "python":
            with pytest.raises(OutcomeUnknownError, match="writer:t/p"):
                member.client.repair_pool()
        else:
            result = cluster.run_cli("repair", "--json", "--server", member.url, check=False)
            assert "writer:t/p" in json.loads(result.stdout)["error"]["message"]


@pytest.mark.parametrize("is_head_damaged", [False, True])
def test_repair_reports_a_lost_segment(start_cluster, is_head_damaged):
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    member = cluster.start_member("writer")
    # Long names make the member move its log from the head to several segments.
    names = [f"{index:03}".ljust(900, "x") for index in range(200)]
    positions = {
        name: member.client.insert_part("t", name, {"data": b"1"}).position for name in names
    }
    member.terminate()
    first_segment_key = min(
        cluster.store.list_objects(LOG_PREFIX),
        key=lambda key: json.loads(inspect_object(cluster, key))["content"]["batches"][0][
            "first_sequence"
        ],
    )
    flip_bit(cluster, first_segment_key)
    if is_head_damaged:
        flip_bit(cluster, get_head_key(cluster, "writer"))

    (namespace,) = json.loads(run_repair(cluster).stdout)["namespaces"]

    member.restart()
    assert ("t", names[0]) not in list_all_parts(member)
    lost_sequence = int(positions[names[0]].split("-")[1])
    first_reported_sequence = min(
        int(word.removeprefix("sequence="))
        for word in " ".join(namespace["losses"]).split()
        if word.startswith("sequence=")
    )
    assert first_reported_sequence <= lost_sequence
