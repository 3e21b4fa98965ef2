"""An API request has the effect that it states, or none."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from blobpool import Relink
from harness import POOL_PREFIX, ReservedPort
from raw_api import PART_PATH, assert_error, make_tar, send_request


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "new"}])
def test_mutation_of_an_absent_base_has_no_effect(member, headers):
    files = {"version": b"2", "data": b"rows"}
    for part in ["input", "p1"]:
        member.client.insert_part("events", part, files)
    for query in ["", "&replace=input", "&replace=base&replace=input"]:
        body = make_tar({"version": b"2"})
        reply = send_request(member, "PUT", f"{PART_PATH}?base=base{query}", body, headers)
        assert_error(reply, 404, "not_found")
    target = f"{PART_PATH}?base=base&replace=base&replace=p1"
    reply = send_request(member, "PUT", target, make_tar({"version": b"3"}), headers)
    assert reply.status in (404, 409)
    for part in ["input", "p1"]:
        assert member.client.read_part("events", part) == files


def test_min_position_is_awaited_or_refused(cluster):
    unreachable_port = ReservedPort()
    writer = cluster.start_member("writer", arguments=["--advertise", unreachable_port.address])
    follower = cluster.start_member("follower", follow=["writer"])
    namespace_id = writer.client.drop_part("other", "absent").split("-")[0]
    with cluster.emulator.inject_fault(
        "throttle",
        key_prefix=f"{POOL_PREFIX}/heads/{namespace_id}",
        access_key="follower",
        duration_seconds=3,
    ):
        position = writer.client.insert_part("events", "p1", {"data": b"x"}).position
        access = follower.client.request_json(
            "GET", "/v1/tables/events/access", min_position=position
        )
    assert access == {"writer": "writer", "is_writable": False}
    reply = send_request(follower, "DELETE", f"{PART_PATH}?min_position={position}")
    assert_error(reply, 400, "invalid_argument", "min_position")


def test_drop_follows_an_earlier_relink_of_its_part(cluster):
    source = cluster.start_member("source")
    position = source.client.insert_part("events", "p1", {"data": b"rows"}).position
    source.terminate()
    head_key = f"{POOL_PREFIX}/heads/{position.split('-')[0]}"
    target = cluster.start_member("target", arguments=["--no-gc"])
    with (
        cluster.emulator.inject_fault(
            "stall", delay_seconds=3, key_prefix=head_key, access_key="target"
        ),
        ThreadPoolExecutor(1) as executor,
    ):
        relink = executor.submit(
            target.client.commit_transaction, [Relink("source", "events", "p1")]
        )
        time.sleep(1.5)
        target.client.drop_part("events", "p1")
        relink.result()
    assert target.client.list_parts("events") == []


@pytest.mark.parametrize("name", ["x" * 2000, "a%00b"], ids=["long", "nul"])
def test_malformed_object_key_does_not_reach_the_store(member, name):
    assert_error(
        send_request(member, "GET", f"/v1/objects?name=pool/{name}"), 400, "invalid_argument"
    )
