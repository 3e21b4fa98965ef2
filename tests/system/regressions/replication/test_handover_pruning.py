"""Repeated promotions leave a bounded number of records in the catalog."""

import json

import pytest

from harness import POOL_PREFIX
from pool_objects import inspect_object
from replication_support import FILES

PROMOTION_COUNT = 24


@pytest.mark.parametrize(("member_count", "uses_failback"), [(3, False), (2, True)])
def test_repeated_promotions_replace_earlier_records(cluster, member_count, uses_failback):
    members = [cluster.start_member(f"db{index}", follow=["db*"]) for index in range(member_count)]
    members[0].client.insert_part("events", "first", FILES)
    for index in range(PROMOTION_COUNT):
        old, new = members[index % member_count], members[(index + 1) % member_count]
        new.client.promote(old.name, failback=uses_failback and new is members[0])

    catalog = json.loads(inspect_object(cluster, f"{POOL_PREFIX}/pool/catalog"))["content"]
    # At most one for each ordered pair of members.
    assert 0 < len(catalog["successions"]) <= member_count * (member_count - 1)
    assert [table.name for table in members[0].client.list_catalog()] == ["events"]
