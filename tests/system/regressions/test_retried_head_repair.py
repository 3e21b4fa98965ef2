"""A repair whose first write of the head fails has the same result as any other."""

import json
from contextlib import nullcontext

import pytest

from harness import ADMIN_ACCESS_KEY, wait_until
from known_bugs import xfail_known_bug
from pool_objects import delete_object, get_head_key


@pytest.mark.parametrize("has_failed_write", [False, True])
def test_retried_head_repair_uses_the_saved_head(start_cluster, has_failed_write):
    cluster = start_cluster(gc_grace="600s")
    member = cluster.start_member("writer")
    member.client.insert_part("t", "p", {"data": b"1"})
    head_key = get_head_key(cluster, "writer")
    delete_object(cluster, head_key)
    wait_until(lambda: "head_saved" in member.read_log(), "the member has saved its head")
    if has_failed_write:
        cluster.emulator.add_fault(
            "error",
            access_key=ADMIN_ACCESS_KEY,
            key_prefix=head_key,
            operations=["put"],
            max_count=1,
        )

    result = cluster.run_cli("repair", "--json", *cluster.pool_arguments, check=False)
    if result.returncode != 0:
        result = cluster.run_cli("repair", "--json", *cluster.pool_arguments, check=False)

    known_bug = xfail_known_bug("retried_head_repair_ignores_saved_head", is_race=True)
    with known_bug if has_failed_write else nullcontext():
        assert result.returncode == 0, result.stderr
        assert [entry["losses"] for entry in json.loads(result.stdout)["namespaces"]] == [[]]
