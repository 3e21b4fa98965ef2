"""The command line and the Python client accept the replies of release 0.2.0, with fewer fields."""

import json
from contextlib import contextmanager

from blobpool import Client
from raw_api import send_request
from replication_support import FILES, list_part_names
from stub_server import run_stub_server

NEWER_FIELDS = {"kind", "local_tables", "needs_clickhouse_start", "has_unknown_changes"}


def remove_newer_fields(document):
    return {name: value for name, value in document.items() if name not in NEWER_FIELDS}


@contextmanager
def run_old_member_proxy(member):
    def forward_request(handler):
        body = handler.read_body()
        reply = send_request(member, handler.command, handler.path, json.loads(body or "null"))
        document = json.loads(reply.body, object_hook=remove_newer_fields)
        handler.send_reply(reply.status, json.dumps(document).encode())

    with run_stub_server(forward_request) as url:
        yield url


def test_snapshot_commands_succeed(cluster, member):
    member.client.insert_part("events", "first", FILES)
    with run_old_member_proxy(member) as url:
        cluster.run_cli("snapshot", "create", "nightly", "--server", url)
        member.client.insert_part("events", "second", FILES)
        assert Client(url).restore_snapshot("nightly", dry_run=True).local_tables == {}
        cluster.run_cli("snapshot", "restore", "nightly", "--server", url)
    assert list_part_names(member) == ["first"]


def test_status_shows_a_problem_without_a_kind(cluster):
    member = cluster.start_member("follower", follow=["absent"])
    with run_old_member_proxy(member) as url:
        assert "which is not a member" in cluster.run_cli("status", "--server", url).stdout
