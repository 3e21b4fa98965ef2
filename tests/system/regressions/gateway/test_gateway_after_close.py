"""A gateway write follows the changes that have returned on the member's mount."""

import pytest
from botocore.exceptions import ClientError

from harness import POOL_PREFIX, wait_until


def test_copy_finds_a_closed_file(cluster):
    member = cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])
    gateway = member.make_gateway_client()
    gateway.put_object(Bucket="events", Key="other", Body=b"old")
    cluster.emulator.add_fault(
        "stall", delay_seconds=2, operations=["put"], key_prefix=f"{POOL_PREFIX}/blobs/"
    )
    new_content = bytes(range(256)) * 4096
    (member.mount / "events/file").write_bytes(new_content)
    wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the upload stalls")
    error_code = None
    try:
        gateway.copy_object(Bucket="events", Key="copy", CopySource="events/file")
    except ClientError as error:
        error_code = error.response["Error"]["Code"]
    assert error_code in (None, "SlowDown")


def test_delete_of_a_closed_file_of_a_part_is_refused(cluster):
    member = cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])
    gateway = member.make_gateway_client()
    member.client.insert_part("events", "p1", {"other": b"old"})
    cluster.emulator.add_fault(
        "stall", delay_seconds=2, operations=["put"], key_prefix=f"{POOL_PREFIX}/blobs/"
    )
    (member.mount / "events/p1/file").write_bytes(bytes(range(256)) * 4096)
    with pytest.raises(ClientError, match=r"AccessDenied|SlowDown"):
        gateway.delete_object(Bucket="events", Key="p1/file")
