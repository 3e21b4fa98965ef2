"""The Python client and its file system, against real members and scripted failures."""

import json
import pickle
import random
import re
from contextlib import contextmanager, suppress

import pyarrow
import pyarrow.parquet
import pytest

from blobpool import (
    BlobpoolError,
    Client,
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    Rename,
    TransientError,
)
from blobpool.filesystem import BlobpoolFileSystem
from blobpool.tar_stream import TarStream
from harness import ReservedPort, make_part_files
from stub_server import run_stub_server

CONTENT = random.Random(1).randbytes(3_000_000)


def drop_connection(handler):
    handler.close_connection = True


def refuse_as_not_mounted(handler):
    error = {"code": "not_mounted", "message": "the lease has lapsed", "transient": True}
    handler.send_reply(503, json.dumps({"error": error}).encode())


def acknowledge_write(handler):
    handler.send_reply(201, headers={"Blobpool-Position": "7"})


def make_file_reply(content, etag, *, cut_offset=None, supports_ranges=True):
    def send_file(handler):
        match = supports_ranges and re.match(r"bytes=(\d+)-", handler.headers.get("Range", ""))
        offset = int(match[1]) if match else 0
        headers = {"Content-Length": len(content) - offset, "ETag": etag}
        handler.close_connection = True
        with suppress(ConnectionError):  # The client may refuse the reply.
            handler.send_reply(206 if match else 200, content[offset:cut_offset], headers)

    return send_file


@contextmanager
def run_scripted_member(*replies, retry_timeout=60):
    """Yields a client, and the (headers, body) of its requests. The last reply repeats."""
    requests = []

    def handle_request(handler):
        requests.append((handler.headers, handler.read_body()))
        replies[min(len(requests), len(replies)) - 1](handler)

    with run_stub_server(handle_request) as url, Client(url, retry_timeout=retry_timeout) as client:
        yield client, requests


def test_retries_of_an_insert_repeat_its_key_and_body():
    replies = (drop_connection, refuse_as_not_mounted, acknowledge_write)
    with run_scripted_member(*replies) as (client, requests):
        assert client.insert_part("events", "p", make_part_files("p")).position == "7"

    assert len(requests) == 3
    assert len({(headers["Idempotency-Key"], body) for headers, body in requests}) == 1


def test_refusal_after_a_lost_reply_is_an_unknown_outcome():
    replies = (drop_connection, refuse_as_not_mounted)
    with (
        run_scripted_member(*replies, retry_timeout=0.5) as (client, requests),
        pytest.raises(OutcomeUnknownError) as raised,
    ):
        client.drop_part("events", "p")

    assert len(requests) > 1
    assert raised.value.idempotency_key == requests[0][0]["Idempotency-Key"]


def test_refused_connection_is_transient_and_has_no_effect():
    port = ReservedPort()
    with pytest.raises(TransientError) as raised:
        Client(port.url, retry_timeout=0).drop_part("events", "p")
    assert not isinstance(raised.value, OutcomeUnknownError)


def test_interrupted_read_resumes_after_the_delivered_bytes():
    replies = (make_file_reply(CONTENT, "1", cut_offset=1_500_000), make_file_reply(CONTENT, "1"))
    with run_scripted_member(*replies) as (client, requests):
        assert client.read_file("events", "p", "data") == CONTENT
    assert requests[1][0]["Range"] == f"bytes={2**20}-{len(CONTENT) - 1}"


def test_interrupted_read_never_joins_two_versions():
    replies = (make_file_reply(CONTENT, "1", cut_offset=1_500_000), make_file_reply(CONTENT, "2"))
    with run_scripted_member(*replies) as (client, _), pytest.raises(ConflictError):
        client.read_file("events", "p", "data")


def test_reply_that_ignores_the_range_is_refused():
    reply = make_file_reply(CONTENT, "1", supports_ranges=False)
    with run_scripted_member(reply) as (client, _), pytest.raises(BlobpoolError, match="ignores"):
        client.read_file("events", "p", "data", offset=5)


@pytest.mark.parametrize("new_content", [b"123", b"12345"])
def test_file_that_changes_size_aborts_the_archive(tmp_path, new_content):
    (tmp_path / "data").write_bytes(b"1234")
    archive = TarStream(tmp_path)
    (tmp_path / "data").write_bytes(new_content)

    with pytest.raises(InvalidArgumentError, match="changed size"):
        list(archive)


def test_missing_directory_is_not_an_empty_part(tmp_path):
    with pytest.raises(InvalidArgumentError, match="No such file or directory"):
        TarStream(tmp_path / "absent")


def test_file_system_does_not_report_an_outage_as_an_absent_file():
    with run_scripted_member(refuse_as_not_mounted) as (client, _):
        file_system = BlobpoolFileSystem(client.url, retry_timeout=0)
        for function in (file_system.exists, file_system.isfile, file_system.isdir):
            with pytest.raises(TransientError):
                function("events/p/data")


def test_directory_with_unusual_names_round_trips(member, tmp_path):
    files = make_part_files("p", size=3_000_000) | {"a b/é+%2F?#.bin": b"x", "x" * 200: b""}
    for path, content in files.items():
        (tmp_path / "part" / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "part" / path).write_bytes(content)
    client, table, part = member.client, "db/täble 1", "p+1&2"

    assert client.insert_part(table, part, tmp_path / "part").is_created
    assert not client.insert_part(table, part, files).is_created
    assert client.read_part(table, part) == files
    assert client.read_file(table, part, "c0.bin", offset=5, length=7) == files["c0.bin"][5:12]
    with pytest.raises(ConflictError):
        client.insert_part(table, part, {"other": b""})

    client.insert_part(table, "merged", {"data": b"1"}, replace=[part])
    client.commit_transaction([Rename(table, "merged", "archive", "p")])
    assert [(info.name, info.part_count) for info in client.list_tables()] == [("archive", 1)]
    with pytest.raises(NotFoundError):
        client.get_part(table, part)


def test_repeated_insert_does_not_resurrect_a_merged_part(member):
    member.client.insert_part("events", "p", {"data": b"1"}, idempotency_key="key")
    member.client.insert_part("events", "merged", {"data": b"12"}, replace=["p"])

    member.client.insert_part("events", "p", {"data": b"1"}, idempotency_key="key")

    assert [part.name for part in member.client.list_parts("events")] == ["merged"]


def test_file_system_lists_and_reads_parts(member):
    member.client.insert_part("events", "p", {"a": b"0123456789", "x/b": b"", "x/y/c": b"c"})
    file_system = pickle.loads(pickle.dumps(BlobpoolFileSystem(member.url)))

    assert file_system.ls("", detail=False) == ["events"]
    assert file_system.ls("events/p", detail=False) == ["events/p/a", "events/p/x"]
    assert file_system.find("events") == ["events/p/a", "events/p/x/b", "events/p/x/y/c"]
    assert file_system.cat_file("blobpool://events/p/a", start=-3) == b"789"
    assert file_system.cat_file("events/p/x/b") == b""
    assert not any(map(file_system.exists, ["absent", "events/absent", "events/p/x/absent"]))
    with pytest.raises(FileNotFoundError):
        file_system.open("events/p/absent")
    with pytest.raises(OSError, match="insert_part"):
        file_system.open("events/p/new", "wb")


def test_file_system_escapes_slashes_in_table_and_part_names(member):
    member.client.insert_part("db/events", "a/b%2F", {"c/d": b"1"})
    file_system = BlobpoolFileSystem(member.url)

    assert file_system.find("") == ["db%2Fevents/a%2Fb%252F/c/d"]
    assert file_system.cat_file("db%2Fevents/a%2Fb%252F/c/d") == b"1"


def test_glob_during_a_merge_fails_instead_of_omitting_parts(member, monkeypatch):
    for part in ["p1", "p2"]:
        member.client.insert_part("events", part, {"data": b"1"})
    file_system = BlobpoolFileSystem(member.url, skip_instance_cache=True)
    get_part = file_system.client.get_part

    def merge_and_get_part(table, part, **options):
        member.client.insert_part("events", "p2_merged", {"data": b"1"}, replace=["p2"])
        return get_part(table, part, **options)

    monkeypatch.setattr(file_system.client, "get_part", merge_and_get_part)

    with pytest.raises(FileNotFoundError, match="events/p2"):
        file_system.glob("events/*/data")
    assert file_system.glob("events/*/data") == ["events/p1/data", "events/p2_merged/data"]
    assert file_system.glob("absent/*/data") == []


def test_pyarrow_reads_a_table_through_the_file_system(member, tmp_path):
    for index in range(3):
        rows = pyarrow.table({"id": range(index * 1000, (index + 1) * 1000)})
        pyarrow.parquet.write_table(rows, tmp_path / "data.parquet")
        member.client.insert_part(
            "events", f"p{index}", {"data.parquet": tmp_path / "data.parquet"}
        )

    rows = pyarrow.parquet.read_table("events", filesystem=BlobpoolFileSystem(member.url))

    assert sorted(rows["id"].to_pylist()) == list(range(3000))
