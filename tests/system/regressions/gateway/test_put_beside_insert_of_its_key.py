"""A conditional PutObject is ordered with the insert of a part that has a file with its key."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from botocore.exceptions import ClientError


def test_conditional_put_does_not_hide_a_file_that_was_read(cluster):
    member = cluster.start_member("writer", gateway=True, arguments=["--no-gc"])
    gateway = member.make_gateway_client()
    name = {"Bucket": "events", "Key": "day/rows"}
    contents = set()
    with (
        cluster.emulator.inject_fault("stall", delay_seconds=0.5, operations=["put"]),
        ThreadPoolExecutor() as executor,
    ):
        insert = executor.submit(member.client.insert_part, "events", "day", {"rows": b"file"})
        # The PutObject looks up its key while the commit of `day` is pending.
        wait([insert], timeout=0.25)
        put = executor.submit(gateway.put_object, **name, Body=b"put", IfNoneMatch="*")
        while wait([put], timeout=0.02).not_done:
            with suppress(ClientError):
                contents.add(gateway.get_object(**name)["Body"].read())
        insert.result()
    if isinstance(put.exception(), ClientError):
        return
    put.result()
    # A successful PutObject precedes the insert, so its object hides the file from every read.
    assert b"file" not in contents
