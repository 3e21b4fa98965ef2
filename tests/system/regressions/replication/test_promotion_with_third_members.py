"""An unreadable, busy or stale third member does not prevent a promotion."""

from concurrent.futures import ThreadPoolExecutor

from harness import ReservedPort, wait_until
from pool_objects import get_head_key
from raw_api import send_request
from replication_support import (
    FILES,
    drop_member,
    insert_durable_replica,
    list_part_names,
)


def is_writable(member, table):
    return send_request(member, "GET", f"/v1/tables/{table}/access").document.get("is_writable")


def test_failover_needs_no_other_writer_of_a_table(cluster):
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
    wait_until(lambda: is_writable(spare, "events"), "table=events has moved", timeout=120)
    cluster.emulator.clear_faults()
    assert list_part_names(spare) == ["p1", "p2"]


def test_promotion_does_not_read_the_other_writer_of_its_tables(start_cluster):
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
    cluster.emulator.add_fault(
        "throttle", access_key=spare.access_key, key_prefix=get_head_key(cluster, "second")
    )
    assert len(spare.client.promote("first").tables) == len(tables)


def request_promotion(member, old_writer):
    return send_request(member, "POST", "/v1/promotions", {"from": old_writer.name}).status


def wait_for_promotion_status(member, old_writer):
    """Returns the first HTTP status other than 503."""

    def try_promotion():
        status = request_promotion(member, old_writer)
        return status != 503 and status

    return wait_until(try_promotion, "the promotion is accepted or refused")


def test_promotion_ignores_a_part_that_the_writer_merged_before_its_recreation(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    first = cluster.start_member("first")
    second, third = (cluster.start_member(name, follow=["first"]) for name in ("second", "third"))
    insert_durable_replica(first, third, "p1")
    first.terminate()
    second.client.promote("first")
    position = second.client.insert_part("events", "merged", FILES, replace=["p1"]).position
    assert list_part_names(third, min_position=position) == ["merged"]
    first.restart()
    drop_member(cluster, second, "--to", third.name)
    first.terminate()
    second.restart(empty_disk=True)
    second.client.promote(third.name)
    second.terminate()
    assert wait_for_promotion_status(third, second) == 200
    assert list_part_names(third) == ["merged"]


def test_failed_handover_does_not_make_a_later_promotion_need_its_old_writer(cluster):
    unused_port = ReservedPort()
    first = cluster.start_member("first", arguments=["--advertise", unused_port.address])
    second, third = cluster.start_member("second"), cluster.start_member("third")
    first.client.insert_part("events", "p1", FILES)
    second.client.insert_part("logs", "p1", FILES)
    first.terminate()
    head_key = get_head_key(cluster, "first")
    cluster.emulator.add_fault("throttle", key_prefix=head_key, operations=["put"])
    assert request_promotion(second, first) == 503
    cluster.emulator.clear_faults()
    first.restart()
    assert wait_for_promotion_status(third, second) == 200


def test_promotion_succeeds_while_an_unrelated_member_is_unreadable(cluster):
    other, spare, unrelated = map(cluster.start_member, ("other", "spare", "unrelated"))
    writer = cluster.start_member("writer", follow=["other"])
    writer.client.insert_part("events", "p1", FILES)
    insert_durable_replica(other, writer, "p2")
    unrelated.terminate()
    cluster.emulator.add_fault("throttle", key_prefix=get_head_key(cluster, "unrelated"))
    status = request_promotion(spare, writer)
    assert status == 200
