"""The empty value of a client's unset variable never widens or changes a request."""

import json

import pytest

from blobpool import InvalidArgumentError
from blobpool.filesystem import BlobpoolFileSystem
from raw_api import PART_PATH, assert_error, send_request


@pytest.fixture(autouse=True)
def check_member_is_unchanged(member):
    member.client.insert_part("events", "p1", {"a": b"old"})
    member.client.create_snapshot("s")
    member.client.insert_part("events", "p1", {"a": b"new"}, replace=["p1"])
    yield
    assert member.client.read_part("events", "p1") == {"a": b"new"}
    assert [part.name for part in member.client.list_parts("events")] == ["p1"]
    assert [snapshot.name for snapshot in member.client.list_snapshots()] == ["s"]


def test_http_api_refuses_empty_values(member):
    read_paths = ["/v1/tables", "/v1/tables/events/parts", PART_PATH, f"{PART_PATH}/files/a"]
    queries = ["snapshot=", "snapshot", "snapshot=s&snapshot=", "origin=", "min_position="]
    for method, target in [
        *(("GET", f"{path}?{query}") for path in read_paths for query in queries),
        ("GET", "/v1/tables//parts"),
        ("GET", "/v1/changes?after="),
        ("PUT", "/v1/snapshots/other?table="),
        ("POST", "/v1/snapshots/s/restore?origin="),
        ("POST", "/v1/snapshots/s/restore?table=events&to_table="),
        ("POST", "/v1/snapshots/s/restore?dry_run="),
        ("DELETE", "/v1/members?name="),
    ]:
        assert send_request(member, method, target).status == 400, target
    assert send_request(member, "DELETE", PART_PATH, headers={"Idempotency-Key": ""}).status == 400

    assert send_request(member, "GET", "/v1/tables?prefix=&start_after=").document["tables"]
    assert send_request(member, "POST", "/v1/snapshots/s/restore?dry_run").document["is_dry_run"]


def test_command_line_refuses_empty_arguments(cluster, member):
    for arguments in [
        ["ls", ""],
        ["ls", "events", ""],
        ["ls", "--snapshot=", "s"],
        ["cat", "events", "p1", "a", "--snapshot", ""],
        ["cat", "events", "p1", "a", "--min-position", ""],
        ["snapshot", "create", "other", "--table", ""],
        ["rename", "events", "p1", "p2", "--to-table", ""],
    ]:
        result = cluster.run_cli(*arguments, "--json", "--server", member.url, check=False)
        assert result.returncode == 2, arguments
        assert "is empty" in json.loads(result.stdout)["error"]["message"]


def test_python_client_and_fsspec_refuse_empty_arguments(member):
    for name in ["snapshot", "origin", "min_position", "etag"]:
        with pytest.raises(InvalidArgumentError, match=f'"{name}" is empty'):
            member.client.read_file("events", "p1", "a", **{name: ""})
    for name in ["base", "idempotency_key"]:
        with pytest.raises(InvalidArgumentError, match=f'"{name}" is empty'):
            member.client.insert_part("events", "p2", {"a": b"a"}, **{name: ""})
    for name in ["server", "snapshot", "ca_file"]:
        with pytest.raises(InvalidArgumentError, match=f'"{name}" is empty'):
            BlobpoolFileSystem(member.url, **{name: ""})


def test_reads_refuse_a_misspelled_parameter(member):
    for path in [
        "/v1/tables",
        "/v1/tables/events/parts",
        PART_PATH,
        f"{PART_PATH}/files/a",
        "/v1/changes",
        "/v1/snapshots",
        "/v1/gc",
        "/readyz",
    ]:
        reply = send_request(member, "GET", f"{path}?snapshott=daily")
        assert_error(reply, 400, "invalid_argument", '"snapshott"')
