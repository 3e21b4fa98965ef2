"""A promoted member treats the old writer's idempotency keys as that writer did."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import map_in_parallel, wait_until
from pool_objects import get_head_key
from raw_api import PART_PATH, send_request
from replication_support import FILES, commit_operations, drop_member, list_part_names

KEY_HEADERS = {"Idempotency-Key": "key"}


def test_inherited_key_conflicts_with_other_operations(cluster, member):
    new_writer = cluster.start_member("db2", follow=[member.name])
    member.client.insert_part("events", "p1", FILES, idempotency_key="key")
    new_writer.client.promote(member.name)
    assert send_request(new_writer, "DELETE", PART_PATH, headers=KEY_HEADERS).status == 409
    assert list_part_names(new_writer) == ["p1"]
    new_writer.client.insert_part("events", "p1", FILES, idempotency_key="key")


def test_retry_before_acceptance_fails_transiently(cluster, member):
    new_writer = cluster.start_member("db2", follow=[member.name])
    member.client.insert_part("events", "p1", FILES)
    rename = {"op": "rename", "table": "events", "part": "p1", "to_table": "events", "to_part": "p"}
    position = commit_operations(member, [rename], KEY_HEADERS).document["position"]
    assert list_part_names(new_writer, min_position=position) == ["p"]
    head_key = get_head_key(cluster, "db2")
    cluster.emulator.add_fault("throttle", key_prefix=head_key, operations=["put"])
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(new_writer.client.promote, member.name)
        wait_until(
            lambda: new_writer.client.get_table_access("events").writer == "db2",
            "db2 knows the handover",
        )
        status = commit_operations(new_writer, [rename], KEY_HEADERS).status
        cluster.emulator.clear_faults()
        promotion.result()
    assert status == 503
    assert commit_operations(new_writer, [rename], KEY_HEADERS).status == 200


def test_keys_of_dropped_writer_are_inherited(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    new_writer = cluster.start_member("db2", follow=["db1"])
    old_writer = cluster.start_member("db1")
    old_writer.client.insert_part("events", "p1", FILES, idempotency_key="key")
    position = old_writer.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(new_writer, min_position=position) == ["merged"]
    drop_member(cluster, old_writer, "--to", "db2")
    for _ in range(7):
        new_writer.client.collect_garbage()
    new_writer.client.insert_part("events", "p1", FILES, idempotency_key="key")
    assert list_part_names(new_writer) == ["merged"]


@pytest.mark.parametrize("is_followed", [False, True])
def test_twice_inherited_key_counts_only_with_its_parts(start_cluster, is_followed):
    cluster = start_cluster(lease_ttl="5s")
    third = cluster.start_member("db3", follow=["db2"] if is_followed else [])
    first, second = (cluster.start_member(name) for name in ("db1", "db2"))
    first.client.insert_part("events", "p1", FILES, idempotency_key="key")
    second.client.promote("db1")
    position = second.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    if is_followed:
        assert list_part_names(third, min_position=position) == ["merged"]
    drop_member(cluster, first)
    drop_member(cluster, second, "--to", "db3")
    for _ in range(7):
        third.client.collect_garbage()
    third.client.insert_part("events", "p1", FILES, idempotency_key="key")
    assert list_part_names(third) == ["merged"]


def test_key_of_a_followed_table_is_inherited_after_the_log_is_trimmed(cluster):
    spare = cluster.start_member("spare", follow=["db1:events"])
    writer = cluster.start_member("db1")
    writer.client.insert_part("events", "p1", FILES, idempotency_key="key")
    map_in_parallel(
        lambda _: writer.client.insert_part("other", os.urandom(200).hex(), FILES), range(1500)
    )
    for index in range(5):
        writer.client.collect_garbage()
        writer.client.insert_part("other", f"p{index}", FILES)
    position = writer.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(spare, min_position=position) == ["merged"]
    spare.client.promote("db1", table="events")
    drop_member(cluster, writer, "--discard-tables")
    spare.client.insert_part("events", "p1", FILES, idempotency_key="key")
    assert list_part_names(spare) == ["merged"]
