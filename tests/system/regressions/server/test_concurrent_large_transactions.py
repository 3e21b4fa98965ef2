"""A large JSON or XML document does not delay other documents until its commit."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from pool_objects import get_head_key
from raw_api import send_request

CLIENT_COUNT = 256
OPERATION_COUNT = 3000


@pytest.mark.exhausting
def test_concurrent_large_transactions_commit(start_cluster):
    cluster = start_cluster(latency="s3")
    member = cluster.start_member("writer", mount=True, arguments=["--memory-limit=2GiB"])
    parts = [f"{index:060}" for index in range(OPERATION_COUNT)]

    def insert_and_drop_parts(table):
        member.client.insert_part(table, parts[0], {"data": b"rows"})
        operations = [{"op": "drop", "table": table, "part": part} for part in parts]
        return send_request(member, "POST", "/v1/transactions", {"operations": operations}).status

    tables = [f"table_{index}" for index in range(CLIENT_COUNT)]
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        status_counts = Counter(executor.map(insert_and_drop_parts, tables))
    assert status_counts == {200: CLIENT_COUNT}, status_counts


def test_document_is_parsed_while_a_batch_delete_awaits_its_commit(start_cluster):
    cluster = start_cluster(lease_ttl="10m")
    arguments = ["--memory-limit=64MiB", "--no-gc"]
    member = cluster.start_member("writer", gateway=True, arguments=arguments)
    s3_client = member.make_gateway_client()
    s3_client.create_bucket(Bucket="bucket")
    # Each of the two documents needs the whole document budget.
    objects = [{"Key": f"{index:0500}"} for index in range(1000)]
    s3_client.put_object(Bucket="bucket", Body=b"rows", **objects[0])
    emulator = cluster.emulator
    rule = {"key_prefix": get_head_key(cluster, member.name), "operations": ["conditional_put"]}

    with ThreadPoolExecutor(1) as executor, emulator.inject_fault("throttle", **rule):
        deletion = executor.submit(
            s3_client.delete_objects, Bucket="bucket", Delete={"Objects": objects}
        )
        wait_until(lambda: emulator.get_statistics()["fault_count"], "the commit is throttled")
        reply = send_request(member, "POST", "/v1/transactions", {"operations": objects})
        assert (reply.status, deletion.done()) == (400, False), reply.body
    assert len(deletion.result()["Deleted"]) == len(objects)
