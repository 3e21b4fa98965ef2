"""Concurrent large transactions on separate tables all commit while the store is healthy."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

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
