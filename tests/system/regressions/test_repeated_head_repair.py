"""A second repair of a member's head reports what it loses."""

import json
from contextlib import nullcontext

import pytest

from known_bugs import xfail_known_bug
from pool_checks import list_all_parts
from pool_objects import flip_bit, get_head_key


@pytest.mark.parametrize("has_earlier_repair", [False, True])
def test_head_repair_keeps_an_insert_or_reports_a_loss(start_cluster, has_earlier_repair):
    # The grace window keeps the collector from deleting the saved head.
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    member = cluster.start_member("writer")
    head_key = get_head_key(cluster, "writer")
    member.client.insert_part("t", "p1", {"data": b"1"})
    if has_earlier_repair:
        flip_bit(cluster, head_key)
        cluster.run_cli("repair", *cluster.pool_arguments)
        member.wait_until_live()
    member.client.insert_part("t", "p2", {"data": b"2"})
    member.terminate()
    flip_bit(cluster, head_key)

    report = json.loads(cluster.run_cli("repair", "--json", *cluster.pool_arguments).stdout)

    (namespace,) = report["namespaces"]
    member.restart()
    parts = list_all_parts(member)
    with xfail_known_bug("repair_uses_stale_saved_head") if has_earlier_repair else nullcontext():
        assert ("t", "p2") in parts or namespace["losses"]
