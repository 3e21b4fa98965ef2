"""Each interface writes the head beside a part's pack, and acknowledges only after both."""

import random

import pytest

from harness import BLOB_PREFIX, POOL_PREFIX
from mount_support import publish_part, sync_path
from pool_checks import get_blob_bytes

CONTENT = random.Random(1).randbytes(2_000_000)


@pytest.mark.parametrize("interface", ["api", "gateway", "mount"])
def test_commit_is_retracted_and_repeated_if_its_pack_stalls(start_cluster, interface):
    cluster = start_cluster(lease_ttl="10m")
    writer = cluster.start_member("writer", gateway=True, mount=interface == "mount")
    gateway = writer.make_gateway_client()
    gateway.create_bucket(Bucket="objects")

    with cluster.emulator.inject_fault(
        "stall", delay_seconds=4, key_prefix=BLOB_PREFIX, operations=["put"]
    ):
        if interface == "api":
            writer.client.insert_part("events", "p", {"data": CONTENT})
        elif interface == "gateway":
            gateway.put_object(Bucket="objects", Key="p", Body=CONTENT)
        else:
            publish_part(writer.mount / "events", "p", {"data": CONTENT})
            sync_path(writer.mount)
        assert get_blob_bytes(cluster) > len(CONTENT)

    (head_key,) = cluster.store.list_objects(f"{POOL_PREFIX}/heads/")
    key = head_key.removeprefix(f"{POOL_PREFIX}/")
    assert "INCOMPLETE" in cluster.run_cli("inspect", key, *cluster.pool_arguments).stdout
    writer.restart()
    if interface == "gateway":
        assert gateway.get_object(Bucket="objects", Key="p")["Body"].read() == CONTENT
    else:
        assert writer.client.read_part("events", "p")["data"] == CONTENT
