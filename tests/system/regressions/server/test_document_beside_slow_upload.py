"""A slow upload does not keep the memory that a large JSON body needs."""

from contextlib import closing

from raw_api import PART_PATH, begin_upload, make_tar, send_request


def test_large_transaction_commits_during_a_slow_upload(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--memory-limit=2GiB"])
    operations = [
        {"op": "drop", "table": "other", "part": f"{index:0200}"} for index in range(20_000)
    ]
    connection, _ = begin_upload(member, PART_PATH, make_tar({"data": bytes(4 << 20)}))
    with closing(connection):
        reply = send_request(member, "POST", "/v1/transactions", {"operations": operations})
    assert reply.status == 200, reply.body
