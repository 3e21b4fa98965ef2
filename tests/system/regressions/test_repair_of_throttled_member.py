"""`repair` does not replace the head of a running member that could not save it."""

from contextlib import nullcontext

import pytest

from known_bugs import xfail_known_bug
from pool_checks import list_all_parts
from pool_objects import flip_bit, get_head_key


@pytest.mark.parametrize("is_throttled", [False, True])
def test_head_repair_keeps_the_parts_of_a_running_member(start_cluster, is_throttled):
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    member = cluster.start_member("writer")
    member.client.insert_part("t", "p", {"data": b"1"})
    if is_throttled:
        cluster.emulator.add_fault("throttle", access_key=member.access_key)
    flip_bit(cluster, get_head_key(cluster, "writer"))

    cluster.run_cli("repair", *cluster.pool_arguments, check=False)
    cluster.emulator.clear_faults()
    cluster.run_cli("repair", *cluster.pool_arguments)

    member.wait_until_live()
    parts = list_all_parts(member)
    with xfail_known_bug("head_repair_ignores_throttled_member") if is_throttled else nullcontext():
        assert parts == {("t", "p")}
