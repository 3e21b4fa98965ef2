"""A `member drop` that fails after retiring the head can be completed."""

import threading
from contextlib import nullcontext, suppress

import pytest

from blobpool import TransientError
from harness import POOL_URL, wait_until
from known_bugs import xfail_known_bug
from pool_objects import get_head_key, get_member_info, read_object, write_object
from replication_support import list_part_names
from store_proxy import run_store_proxy

FILES = {"data": b"content"}


def start_diverged_members(cluster):
    """Returns a writer whose restored head lacks the part "second", and a follower that has it."""
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    head_key = get_head_key(cluster, "writer")
    writer.client.insert_part("events", "first", FILES)
    writer.terminate()
    saved_head = read_object(cluster, head_key)
    writer.restart()
    position = writer.client.insert_part("events", "second", FILES).position
    assert list_part_names(follower, min_position=position) == ["first", "second"]
    writer.terminate()
    write_object(cluster, head_key, saved_head)
    writer.restart()
    wait_until(
        lambda: "lacks transactions" in str(writer.client.request_json("GET", "/v1/status")),
        "pool/state records the divergence",
    )
    return writer, follower


def run_interrupted_drop(cluster, member_name):
    """Runs `member drop` through a proxy that refuses writes of pool/state after the head's."""
    head_key = get_head_key(cluster, member_name)
    has_written_head = threading.Event()

    def refuse_state_write(request):
        if request.method != "PUT":
            return None
        if request.url.endswith(head_key):
            has_written_head.set()
        if has_written_head.is_set() and request.url.endswith("/pool/state"):
            return 403, "AccessDenied"
        return None

    with run_store_proxy(cluster.store.url, refuse_state_write) as endpoint:
        result = cluster.run_cli(
            "member", "drop", member_name, "--pool", POOL_URL, "--endpoint", endpoint, check=False
        )
    assert result.returncode != 0
    assert get_member_info(cluster, member_name)["state"] == "retired"


@pytest.mark.parametrize("is_drop_repeated", [False, True])
def test_follower_serves_the_table_of_a_retired_diverged_member(start_cluster, is_drop_repeated):
    # No round of the collector removes the retired registration during the test.
    cluster = start_cluster(gc_grace="1h")
    writer, follower = start_diverged_members(cluster)
    writer.terminate()
    run_interrupted_drop(cluster, "writer")
    if is_drop_repeated:
        cluster.run_cli("member", "drop", "writer", *cluster.pool_arguments)
    writer.restart(empty_disk=True)
    position = writer.client.insert_part("other", "new", FILES).position
    assert list_part_names(follower, "other", min_position=position) == ["new"]

    client = follower.client if is_drop_repeated else follower.make_client(retry_timeout=5)
    part_names = None
    with suppress(TransientError):
        part_names = [part.name for part in client.list_parts("events")]
    with (
        nullcontext() if is_drop_repeated else xfail_known_bug("interrupted_drop_keeps_divergence")
    ):
        assert part_names == ["first", "second"]
