"""A restore reports its changes, even if the reply to its first attempt is lost."""

import pytest
import urllib3

from blobpool import Client
from pool_checks import list_all_parts
from stub_server import run_stub_server


@pytest.mark.parametrize("is_reply_lost", [False, True])
def test_retried_restore_reports_the_dropped_part(member, is_reply_lost):
    member.client.insert_part("t", "old", {"data": b"1"})
    member.client.create_snapshot("s")
    member.client.insert_part("t", "new", {"data": b"2"})
    replies = []

    def forward_request(handler):
        headers = {"Idempotency-Key": handler.headers["Idempotency-Key"]}
        replies.append(urllib3.request(handler.command, member.url + handler.path, headers=headers))
        if is_reply_lost and len(replies) == 1:
            handler.send_reply(504, b"")
        else:
            handler.send_reply(replies[-1].status, replies[-1].data)

    with run_stub_server(forward_request) as url, Client(url) as client:
        result = client.restore_snapshot("s")

    assert list_all_parts(member) == {("t", "old")}
    assert [(table.name, table.dropped_part_count) for table in result.tables] == [("t", 1)]
