"""A second repair of a member's head reports what it loses."""

import json

import pytest

from harness import wait_until
from pool_checks import list_all_parts
from pool_objects import delete_object, flip_bit, get_head_key, read_object, write_object


@pytest.mark.parametrize(
    "earlier_recovery", ["none", "repair", "repair_after_kill", "restore", "restore_after_kill"]
)
def test_head_repair_keeps_an_insert_or_reports_a_loss(start_cluster, earlier_recovery):
    # The grace window keeps the collector from deleting the saved head.
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    member = cluster.start_member("writer")
    head_key = get_head_key(cluster, "writer")
    member.client.insert_part("t", "p1", {"data": b"1"})
    if earlier_recovery != "none":
        intact_head = read_object(cluster, head_key)
        delete_object(cluster, head_key)
        wait_until(lambda: "head_saved" in member.read_log(), "the member has saved its head")
        if earlier_recovery.endswith("after_kill"):
            member.kill()
        if earlier_recovery.startswith("restore"):
            write_object(cluster, head_key, intact_head)
        else:
            cluster.run_cli("repair", *cluster.pool_arguments)
        if not member.is_running():
            member.restart()
        member.wait_until_live()
    member.client.insert_part("t", "p2", {"data": b"2"})
    member.terminate()
    flip_bit(cluster, head_key)

    report = json.loads(cluster.run_cli("repair", "--json", *cluster.pool_arguments).stdout)

    (namespace,) = report["namespaces"]
    member.restart()
    parts = list_all_parts(member)
    assert ("t", "p2") in parts or namespace["losses"]
