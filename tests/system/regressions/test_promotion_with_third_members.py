"""An unreadable, busy or stale third member does not prevent a promotion."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

from harness import wait_until
from known_bugs import xfail_known_bug
from pool_objects import get_head_key
from raw_api import send_request
from replication_support import (
    FILES,
    commit_operations,
    drop_member,
    insert_durable_replica,
    list_part_names,
)


def is_writable(member, table):
    return send_request(member, "GET", f"/v1/tables/{table}/access").document.get("is_writable")


def test_failover_defers_only_the_tables_of_an_unreadable_writer(cluster):
    first, second = cluster.start_member("first"), cluster.start_member("second")
    spare = cluster.start_member(
        "spare", follow=["first", "second"], arguments=["--failover-for", "first"]
    )
    insert_durable_replica(first, spare, "p1")
    insert_durable_replica(second, spare, "p2")
    first.client.insert_part("private", "p1", FILES)
    second.terminate()
    cluster.emulator.add_fault("throttle", key_prefix=get_head_key(cluster, "second"))
    first.wait_for_successor()
    first.kill()
    wait_until(lambda: is_writable(spare, "private"), "table=private has moved", timeout=120)
    cluster.emulator.clear_faults()
    wait_until(lambda: is_writable(spare, "events"), "table=events has moved", timeout=120)
    assert list_part_names(spare) == ["p1", "p2"]


def test_promotion_does_not_reload_a_busy_writer_for_each_table(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    first, second = cluster.start_member("first"), cluster.start_member("second")
    spare = cluster.start_member("spare", follow=["first", "second"], arguments=["--no-gc"])
    tables = [f"table_{index}" for index in range(200)]
    with ThreadPoolExecutor(16) as executor:
        inserts = [
            executor.submit(writer.client.insert_part, table, writer.name, FILES)
            for writer in (first, second)
            for table in tables
        ]
    for table, insert in zip(tables * 2, inserts, strict=True):
        assert list_part_names(spare, table, min_position=insert.result().position)
    head_reads = {"access_key": spare.access_key, "key_prefix": get_head_key(cluster, "second")}
    cluster.emulator.add_fault("stall_reply", delay_seconds=0.2, **head_reads)

    def count_head_reads():
        return cluster.emulator.get_statistics()["fault_count"]

    renames = [
        {"op": "rename", "table": table, "part": "second", "to_table": table, "to_part": "renamed"}
        for table in tables
    ]
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(spare.client.promote, "first", dry_run=True)
        wait_until(count_head_reads, "the spare has read the head of member=second")
        commit_operations(second, renames)
        wait_until(lambda: promotion.done() or count_head_reads() >= len(tables), "the plan ends")
        read_count = count_head_reads()
        cluster.emulator.clear_faults()
    assert len(promotion.result().tables) == len(tables)
    assert read_count < len(tables)


@pytest.mark.parametrize("is_collected", [False, True])
def test_promotion_ignores_a_part_that_the_writer_merged_before_its_recreation(
    start_cluster, is_collected
):
    cluster = start_cluster(lease_ttl="5s") if is_collected else start_cluster(gc_grace="10m")
    first = cluster.start_member("first")
    second, third = (cluster.start_member(name, follow=["first"]) for name in ("second", "third"))
    insert_durable_replica(first, third, "p1")
    first.terminate()
    second.client.promote("first")
    position = second.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(third, min_position=position) == ["merged"]
    drop_member(cluster, second)
    second.restart(empty_disk=True)
    # The stop commits the replica from the stale head of `first`.
    second.terminate()
    if is_collected:
        # The retired log is retained while `first` has yet to apply it.
        cluster.run_cli("member", "drop", "first", "--yes", *cluster.pool_arguments)
        for _ in range(7):
            third.client.collect_garbage()

    def try_promotion():
        status = send_request(third, "POST", "/v1/promotions", {"from": "second"}).status
        return status != 503 and status

    status = wait_until(try_promotion, "the promotion is accepted or refused")
    known_bug = xfail_known_bug("recreated_writers_replica_blocks_promotion", is_race=True)
    with known_bug if is_collected else nullcontext():
        assert status == 200
    assert list_part_names(third) == ["merged"]
