"""An unaccepted handover of one table does not prevent the promotion of another."""

from contextlib import suppress

from blobpool import TransientError
from harness import wait_until
from pool_objects import get_head_key
from raw_api import send_request
from replication_support import FILES, list_part_names


def start_chain(cluster):
    """Returns three members. The first two write "events"."""
    first = cluster.start_member("first")
    second = cluster.start_member("second", follow=["first"])
    third = cluster.start_member("third", follow=["second"])
    first.client.insert_part("metrics", "p1", FILES)
    second.client.insert_part("events", "p2", FILES)
    position = first.client.insert_part("events", "p1", FILES).position
    assert list_part_names(third, min_position=position) == ["p1", "p2"]
    assert send_request(second, "DELETE", "/v1/tables/events/parts/p1").status == 409
    return first, second, third


def wait_for_promotion_reply(member, old_writer):
    """Returns the first reply whose HTTP status is not 503."""

    def try_promotion():
        reply = send_request(member, "POST", "/v1/promotions", {"from": old_writer.name})
        return reply.status != 503 and reply

    return wait_until(try_promotion, "the promotion is accepted or refused", timeout=120)


def assert_origin_retains_part(origin, new_writer):
    position = new_writer.client.insert_part("metrics", "p2", FILES).position
    assert list_part_names(origin, "metrics", min_position=position) == ["p1", "p2"]
    assert list_part_names(origin) == ["p1"]
    assert list_part_names(new_writer) == ["p1", "p2"]


def test_promotion_ignores_a_table_outside_an_accepted_handover(start_cluster):
    first, second, third = start_chain(start_cluster(gc_grace="10m"))
    second.client.promote("first", table="metrics")
    second.kill()
    reply = wait_for_promotion_reply(third, second)
    assert reply.status == 200, reply.document
    assert_origin_retains_part(first, third)


def test_promotion_ignores_a_table_outside_an_unaccepted_handover(start_cluster):
    cluster = start_cluster(gc_grace="10m")
    first, second, third = start_chain(cluster)
    cluster.emulator.add_fault(
        "throttle",
        access_key=second.access_key,
        key_prefix=get_head_key(cluster, second.name),
        operations=["put"],
    )

    def try_handover():
        with suppress(TransientError):
            second.make_client(retry_timeout=0, request_timeout=1).promote("first", table="metrics")
        access = send_request(first, "GET", "/v1/tables/metrics/access").document
        return access.get("writer") == "second"

    wait_until(try_handover, "member=first has committed the handover")
    second.kill()
    cluster.emulator.clear_faults()
    reply = wait_for_promotion_reply(third, second)
    assert reply.status == 200, reply.document
    assert_origin_retains_part(first, third)
