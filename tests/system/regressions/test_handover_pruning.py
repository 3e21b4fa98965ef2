"""Repeated promotions leave a bounded number of handover records."""

import json

import pytest

from harness import POOL_PREFIX
from known_bugs import xfail_known_bug
from pool_objects import inspect_object
from replication_support import FILES

PROMOTION_COUNT = 24


@pytest.mark.parametrize(("member_count", "uses_failback"), [(3, False), (2, True)])
def test_repeated_promotions_supersede_earlier_handovers(cluster, member_count, uses_failback):
    members = [cluster.start_member(f"db{index}", follow=["db*"]) for index in range(member_count)]
    members[0].client.insert_part("events", "first", FILES)
    for index in range(PROMOTION_COUNT):
        old, new = members[index % member_count], members[(index + 1) % member_count]
        new.client.promote(old.name, failback=uses_failback and new is members[0])

    pool_state = json.loads(inspect_object(cluster, f"{POOL_PREFIX}/pool/state"))["content"]
    handover_count = len(pool_state["handovers"])
    with xfail_known_bug("handovers_are_not_pruned"):
        assert handover_count <= PROMOTION_COUNT // 2
