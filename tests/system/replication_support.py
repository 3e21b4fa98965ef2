"""Steps that the regression tests of replication and promotion share."""

from harness import wait_until
from raw_api import send_request

FILES = {"data": b"x"}


def list_part_names(member, table="events", **options):
    return [part.name for part in member.client.list_parts(table, **options)]


def commit_operations(member, operations, headers=None):
    return send_request(member, "POST", "/v1/transactions", {"operations": operations}, headers)


def get_feed_position(member):
    return send_request(member, "GET", "/v1/changes").document["position"]


def insert_durable_replica(writer, follower, part, files=FILES):
    """Inserts into table "events", and waits until the log of `follower` has the part."""
    target = f"/v1/changes?after={get_feed_position(follower)}&timeout=1"
    writer.client.insert_part("events", part, files)
    wait_until(
        lambda: send_request(follower, "GET", target).document.get("transactions", True),
        f"the replica of part={part} is durable",
    )


def drop_member(cluster, member, *options):
    member.terminate()
    cluster.run_cli("member", "drop", member.name, "--yes", *options, *cluster.pool_arguments)
