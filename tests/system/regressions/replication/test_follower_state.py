"""A follower answers only from a state that includes all that it has shown."""

import contextlib
import time

import pytest

from blobpool import TransientError
from harness import POOL_PREFIX, ReservedPort, wait_until
from raw_api import PART_PATH, send_request
from replication_support import (
    FILES,
    commit_operations,
    get_feed_position,
    insert_durable_replica,
    list_part_names,
)


def block_commits(cluster, follower):
    cluster.emulator.add_fault("throttle", access_key=follower.access_key, operations=["put"])


@pytest.fixture
def incomplete_follower(cluster, member):
    """It has listed events/p1, has lost that in a crash, and cannot read its source."""
    follower = cluster.start_member("follower", follow=["writer:events", "writer:logs"])
    position = member.client.insert_part("logs", "p1", FILES).position
    assert list_part_names(follower, "logs", min_position=position) == ["p1"]
    block_commits(cluster, follower)
    position = member.client.insert_part("events", "p1", FILES).position
    assert list_part_names(follower, min_position=position) == ["p1"]
    follower.kill()
    cluster.emulator.clear_faults()
    head_key = f"{POOL_PREFIX}/heads/{position.split('-')[0]}"
    cluster.emulator.add_fault("throttle", key_prefix=head_key, access_key=follower.access_key)
    follower.restart(wait=False)
    wait_until(lambda: getattr(follower.poll_status(), "state", "") == "live", "it is live")
    return follower


def test_incomplete_follower_refuses_drop_and_rename(incomplete_follower):
    assert send_request(incomplete_follower, "DELETE", PART_PATH).status == 503
    rename = {"op": "rename", "table": "events", "part": "p1", "to_table": "events", "to_part": "p"}
    assert commit_operations(incomplete_follower, [rename]).status == 503


def test_incomplete_follower_refuses_table_list(incomplete_follower):
    assert send_request(incomplete_follower, "GET", "/v1/tables").status == 503


def test_change_feed_ends_at_state_comparison(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"])
    insert_durable_replica(writer, follower, "p1")
    feed_position = get_feed_position(follower)
    position = writer.client.insert_part("events", "p2", FILES).position
    names = set(list_part_names(follower, min_position=position))
    follower.kill()
    writer.client.insert_part("events", "merged", FILES, replace=["p1", "p2"])
    for _ in range(5):
        writer.client.collect_garbage()
    follower.restart()
    while "merged" not in names:
        reply = send_request(follower, "GET", f"/v1/changes?after={feed_position}")
        if reply.status == 404:
            return
        feed_position = reply.document["position"]
        for transaction in reply.document["transactions"]:
            names -= {change["part"] for change in transaction["drops"]}
            names |= {change["part"] for change in transaction["inserts"]}
    assert names == {"merged"}


def test_relink_from_follower_reflects_its_pending_drops(cluster, member):
    follower = cluster.start_member("follower", follow=[member.name])
    targets = {part: cluster.start_member(part) for part in ("replaced", "dropped")}
    for part in targets:
        insert_durable_replica(member, follower, part)
    block_commits(cluster, follower)
    result = member.client.insert_part("events", "replaced", {"data": b"2"}, replace=list(targets))
    assert list_part_names(follower, min_position=result.position) == ["replaced"]
    relink = {"op": "relink", "source": "follower", "table": "events"}
    statuses = dict.fromkeys(targets, 503)

    def relink_unproven_parts():
        for part, target in targets.items():
            if statuses[part] == 503:
                statuses[part] = commit_operations(target, [{**relink, "part": part}]).status
        return 503 not in statuses.values()

    relink_unproven_parts()
    cluster.emulator.clear_faults()
    wait_until(relink_unproven_parts, "both relinks are decided")
    assert statuses == {"replaced": 200, "dropped": 404}
    assert targets["replaced"].client.read_file("events", "replaced", "data") == b"2"


def test_replica_stays_read_only_after_source_change(cluster, member):
    relay = cluster.start_member("relay", follow=[member.name])
    reader = cluster.start_member("reader", follow=[member.name])
    insert_durable_replica(member, relay, "p1")
    wait_until(lambda: list_part_names(reader), "reader has the part")
    assert send_request(reader, "PUT", "/v1/follows", {"follows": ["relay"]}).status == 200
    assert not reader.client.get_table_access("events").is_writable
    reader.terminate()
    reader.restart()
    assert not reader.client.get_table_access("events").is_writable
    assert not reader.is_ready("write=events")


@pytest.mark.long
def test_polling_follower_keeps_slow_writers_lease(start_cluster):
    cluster = start_cluster(lease_ttl="20s")
    with contextlib.closing(ReservedPort()) as closed_port:
        writer = cluster.start_member("writer", arguments=["--advertise", closed_port.address])
        follower = cluster.start_member("follower", follow=["writer"])
        insert_durable_replica(writer, follower, "p1")
        cluster.emulator.add_fault("stall", delay_seconds=5.5, access_key=writer.access_key)
        client = writer.make_client(retry_timeout=0)
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline and not client.get_status().lease_lapse_count:
            with contextlib.suppress(TransientError):
                client.insert_part("events", f"p{time.monotonic_ns()}", FILES)
            time.sleep(1)
        cluster.emulator.clear_faults()
        assert client.get_status().lease_lapse_count == 0


def test_follow_rule_limit_counts_stored_rules(member):
    rules = [f"db1:table_{index}" for index in range(4096)]
    assert send_request(member, "POST", "/v1/follows", {"follows": rules}).status == 200
    assert send_request(member, "POST", "/v1/follows", {"follows": ["db1:extra"]}).status == 413


def test_incomplete_follower_refuses_listing_after_filter_change(incomplete_follower):
    incomplete_follower.client.request_json("POST", "/v1/follows", {"follows": ["writer:other"]})
    assert send_request(incomplete_follower, "GET", "/v1/tables/events/parts").status == 503
