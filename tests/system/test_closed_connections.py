"""A client that closes its connection frees that connection, even while its request waits."""

import json

from harness import wait_until
from raw_api import assert_error, open_connection, read_reply, send_request

MAX_CONNECTION_COUNT = 50


def start_requests(member, method, target, body=None):
    """Returns open connections that use up the member's limit."""
    connections = [open_connection(member) for _ in range(MAX_CONNECTION_COUNT + 10)]
    for connection in connections:
        connection.request(method, target, body)
    assert_error(send_request(member, "GET", "/v1/status"), 503, "overloaded")
    return connections


def start_limited_member(cluster):
    member = cluster.start_member("m", arguments=["--max-connections", str(MAX_CONNECTION_COUNT)])
    return member, member.client.request_json("GET", "/v1/changes")["position"]


def count_sockets(member):
    return sum("socket:" in str(path) for path in member.list_open_paths())


def test_closed_connection_ends_its_long_poll(cluster):
    member, position = start_limited_member(cluster)
    target = f"/v1/changes?after={position}&timeout=300"
    first, *others = start_requests(member, "GET", target)
    assert count_sockets(member) >= MAX_CONNECTION_COUNT
    for connection in others:
        connection.close()

    wait_until(lambda: count_sockets(member) < MAX_CONNECTION_COUNT / 2, "the polls have ended")
    member.client.insert_part("events", "p", {"a": b"1"})
    assert len(read_reply(first).document["transactions"]) == 1


def test_closed_connection_of_a_request_that_continues_is_not_counted(start_cluster):
    cluster = start_cluster(lease_ttl="10m")
    member, _ = start_limited_member(cluster)
    member.client.insert_part("events", "p", {"a": b"1"})
    body = json.dumps({"operations": [{"op": "drop", "table": "events", "part": "p"}]})
    with cluster.emulator.inject_fault("throttle"):
        for connection in start_requests(member, "POST", "/v1/transactions", body):
            connection.close()
        wait_until(lambda: send_request(member, "GET", "/v1/status").status == 200, "a free slot")
        assert count_sockets(member) >= MAX_CONNECTION_COUNT
