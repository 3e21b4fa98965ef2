"""A repair whose first write of the head fails has the same result as any other."""

import json

import pytest

from harness import ADMIN_ACCESS_KEY, wait_until
from pool_objects import delete_object, get_head_key


@pytest.mark.parametrize(
    ("put_status", "is_killed"), [(None, False), (500, False), (500, True), (403, False)]
)
def test_retried_head_repair_uses_the_saved_head(start_cluster, put_status, is_killed):
    """Status 403 ends the first command between the PUTs of its copy and of the head."""
    cluster = start_cluster(gc_grace="600s")
    member = cluster.start_member("writer")
    member.client.insert_part("t", "p", {"data": b"1"})
    head_key = get_head_key(cluster, "writer")
    delete_object(cluster, head_key)
    wait_until(lambda: "head_saved" in member.read_log(), "the member has saved its head")
    if is_killed:
        member.kill()
    if put_status:
        cluster.emulator.add_fault(
            "error",
            status=put_status,
            access_key=ADMIN_ACCESS_KEY,
            key_prefix=head_key,
            operations=["put"],
            max_count=1,
        )

    result = cluster.run_cli("repair", "--json", *cluster.pool_arguments, check=False)
    if result.returncode != 0:
        result = cluster.run_cli("repair", "--json", *cluster.pool_arguments, check=False)

    assert result.returncode == 0, result.stderr
    assert [entry["losses"] for entry in json.loads(result.stdout)["namespaces"]] == [[]]
