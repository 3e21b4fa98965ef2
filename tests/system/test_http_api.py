"""Each route of the member HTTP API: its replies, its errors and its behavior in an outage."""

import http.client
import random
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest

from harness import BLOB_PREFIX, wait_until
from raw_api import PART_PATH, assert_error, make_tar, open_connection, send_request

CONTENT = random.Random(2).randbytes(1000)
FILES = {"a.bin": CONTENT, "directory/b.txt": b"b", "empty": b""}
FILE_PATH = f"{PART_PATH}/files/a.bin"


def put_part(member, target, files, **headers):
    return send_request(
        member, "PUT", f"/v1/tables/events/parts/{target}", make_tar(files), headers
    )


def get_document(member, target):
    reply = send_request(member, "GET", target)
    assert reply.status == 200, reply.body
    return reply.document


def list_part_names(member, table="events"):
    return [part.name for part in member.client.list_parts(table)]


def test_insert_is_201_then_200_and_other_content_is_409(member):
    created = put_part(member, "p1", FILES)
    repeated = put_part(member, "p1", FILES)

    assert (created.status, repeated.status) == (201, 200)
    assert created.headers["Blobpool-Position"] and repeated.headers["Blobpool-Position"]
    assert_error(put_part(member, "p1", {"a.bin": b"other"}), 409, "conflict")
    part = {"name": "p1", "bytes": 1001, "content_hash": created.document["content_hash"]}
    files = [{"path": path, "size": len(content)} for path, content in FILES.items()]
    table = {"name": "events", "part_count": 1, "bytes": 1001}
    assert get_document(member, "/v1/tables") == {"tables": [table]}
    assert get_document(member, "/v1/tables/events/parts") == {"parts": [part]}
    assert get_document(member, "/v1/tables/unknown/parts") == {"parts": []}
    assert get_document(member, PART_PATH) == part | {"files": files}


def test_merge_is_atomic_and_an_idempotency_key_outlives_the_part(member):
    key = {"Idempotency-Key": "insert-p1"}
    put_part(member, "p1", FILES, **key)
    put_part(member, "p2", {"x": b"2"})

    assert put_part(member, "p2?replace=p1", {"x": b"other"}).status == 409
    assert list_part_names(member) == ["p1", "p2"]
    assert put_part(member, "merged?replace=p1&replace=p2&replace=absent", FILES).status == 201
    assert put_part(member, "p1", FILES, **key).status == 200
    assert list_part_names(member) == ["merged"]


def test_mutation_keeps_base_files_and_its_retry_is_safe(member):
    put_part(member, "p1", FILES)
    target = "p2?base=p1&replace=p1&remove=directory%2Fb.txt"
    key = {"Idempotency-Key": "mutate"}

    assert put_part(member, target, {"empty": b"new"}, **key).status == 201
    assert member.client.read_part("events", "p2") == {"a.bin": CONTENT, "empty": b"new"}
    assert put_part(member, target, {"empty": b"new"}).status == 200
    assert_error(put_part(member, target, {"empty": b"other"}), 409, "conflict")
    member.client.drop_part("events", "p2")
    assert put_part(member, target, {"empty": b"new"}, **key).status == 200
    assert_error(put_part(member, target, {"empty": b"new"}), 404, "not_found", "p1")
    assert list_part_names(member) == []


def test_drop_is_204_also_for_an_absent_part(member):
    put_part(member, "p1", FILES)
    for _ in range(2):
        reply = send_request(member, "DELETE", PART_PATH)
        assert (reply.status, reply.body) == (204, b"")
        assert reply.headers["Blobpool-Position"]
    assert_error(send_request(member, "GET", PART_PATH), 404, "not_found")
    assert_error(send_request(member, "GET", FILE_PATH), 404, "not_found")


@pytest.mark.parametrize("name", ["a/b", "a b+c", "é?#%&=", "..", 'line\n"<b>', "é" * 512])
def test_any_name_round_trips(member, name):
    encoded = quote(name, safe="")
    path = f"/v1/tables/{encoded}/parts/{encoded}"
    file_name = "file" if name == ".." else name

    assert send_request(member, "PUT", path, make_tar({file_name: b"1"})).status == 201
    assert send_request(member, "GET", f"{path}/files/{quote(file_name)}").body == b"1"
    assert list_part_names(member, name) == [name]
    next_path = f"/v1/tables/{encoded}/parts/next?replace={encoded}"
    assert send_request(member, "PUT", next_path, make_tar(FILES)).status == 201
    assert list_part_names(member, name) == ["next"]


def test_bad_requests_name_their_cause(member):
    tar = make_tar(FILES)
    for method, target, cause in [
        ("PUT", f"/v1/tables/{'n' * 1025}/parts/p", "1025 bytes"),
        ("PUT", "/v1/tables//parts/p", "is empty"),
        ("PUT", "/v1/tables/t/parts/%FF", "UTF-8"),
        ("PUT", "/v1/tables/%00t/parts/p", "NUL"),
        ("PUT", "/v1/tables/t/parts/%zz", "percent-encoding"),
        ("PUT", f"{PART_PATH}?replaces=p0", "replaces"),
        ("PUT", f"{PART_PATH}?remove=a.bin", "base"),
        ("PUT", f"{PART_PATH}?base=a&base=b", "base"),
        ("GET", "/v1/tables?limit=0", "limit"),
        ("GET", "/v1/tables?limit=-1", "limit"),
        ("GET", "/v1/tables?min_position=nonsense", "position"),
        ("GET", "/v1/changes?after=nonsense", "position"),
        ("GET", "/v1/changes?timeout=nan", "timeout"),
    ]:
        reply = send_request(member, method, target, tar if method == "PUT" else None)
        assert_error(reply, 400, "invalid_argument", cause)
    assert_error(send_request(member, "GET", "/v2/tables"), 404, "not_found", "/v2/tables")
    wrong_method = send_request(member, "POST", PART_PATH)
    assert (wrong_method.status, wrong_method.headers["Allow"]) == (405, "PUT, DELETE, GET")
    assert member.client.list_tables() == []


def test_ranges(member):
    put_part(member, "p1", FILES)
    for text, start, end in [
        ("0-0", 0, 1),
        ("10-19", 10, 20),
        ("990-", 990, 1000),
        ("990-5000", 990, 1000),
        ("-10", 990, 1000),
        ("-5000", 0, 1000),
    ]:
        reply = send_request(member, "GET", FILE_PATH, headers={"Range": f"bytes={text}"})
        assert (reply.status, reply.body) == (206, CONTENT[start:end])
        assert reply.headers["Content-Range"] == f"bytes {start}-{end - 1}/1000"
    for text in ["bytes=1000-", "bytes=-0", "bytes=5-4", "bytes=a-b", "bytes=0-1,5-6", "0-1"]:
        reply = send_request(member, "GET", FILE_PATH, headers={"Range": text})
        assert_error(reply, 416, "invalid_range", text)
        assert reply.headers["Content-Range"] == "bytes */1000"


def test_head_etag_and_conditions(member):
    put_part(member, "p1", FILES)
    head = send_request(member, "HEAD", FILE_PATH)
    etag = head.headers["ETag"]

    def read_file(headers):
        return send_request(member, "GET", FILE_PATH, headers=headers)

    assert (head.status, head.headers["Content-Length"], head.body) == (200, "1000", b"")
    assert send_request(member, "GET", f"{PART_PATH}/files/empty").body == b""
    assert send_request(member, "HEAD", f"{PART_PATH}/files/absent").status == 404
    assert read_file({"If-None-Match": f'"other", {etag}'}).status == 304
    assert read_file({"If-Range": etag, "Range": "bytes=0-0"}).status == 206

    assert put_part(member, "p1?replace=p1", {"a.bin": b"new"}).status == 201
    assert read_file({"If-None-Match": etag}).body == b"new"
    assert read_file({"If-Range": etag, "Range": "bytes=0-0"}).body == b"new"
    assert_error(read_file({"If-Match": etag}), 412, "precondition_failed")


def test_lists_page_only_on_request(member):
    for name in ["a1", "a2", "a3", "b1"]:
        put_part(member, name, {"x": b"1"})

    def get_page(query):
        page = get_document(member, f"/v1/tables/events/parts?{query}")
        return [part["name"] for part in page["parts"]], page.get("next_start_after")

    assert get_page("limit=3") == (["a1", "a2", "a3"], "a3")
    assert get_page("limit=3&start_after=a3") == (["b1"], None)
    assert get_page("prefix=a&start_after=a1") == (["a2", "a3"], None)


def test_transaction_is_atomic_and_names_a_bad_operation(cluster, member):
    cluster.start_member("source").client.insert_part("events", "linked", FILES)
    put_part(member, "p1", FILES)
    put_part(member, "p2", FILES)
    drop = {"op": "drop", "table": "events", "part": "p1"}
    rename = {"op": "rename", "table": "events", "part": "p2", "to_table": "old", "to_part": "q"}
    relink = {"op": "relink", "source": "source", "table": "events", "part": "linked"}

    def commit(body):
        return send_request(member, "POST", "/v1/transactions", body)

    for body, cause in [
        ("{", "JSON"),
        ("[" * 10_000, "JSON"),
        ("[]", "operations"),
        ({"operations": [drop, 5]}, "operations[1]"),
        ({"operations": [drop, drop | {"op": "merge"}]}, '"op"'),
        ({"operations": [drop, drop | {"part": 5}]}, '"part"'),
        ({"operations": [drop, drop | {"source": "x"}]}, '"source"'),
    ]:
        assert_error(commit(body), 400, "invalid_argument", cause)
    assert_error(commit(" " * 20_000_000), 413, "too_large")
    assert_error(commit({"operations": [drop, rename | {"part": "absent"}]}), 404, "not_found")
    assert list_part_names(member) == ["p1", "p2"]

    reply = commit({"operations": [drop, rename, relink]})
    assert (reply.status, reply.headers["Blobpool-Position"]) == (200, reply.document["position"])
    assert (list_part_names(member), list_part_names(member, "old")) == (["linked"], ["q"])


def test_changes_are_long_polled(member):
    put_part(member, "p1", FILES)
    position = get_document(member, "/v1/changes")["position"]
    assert get_document(member, f"/v1/changes?after={position}&timeout=0.05")["transactions"] == []

    with ThreadPoolExecutor() as executor:
        poll = executor.submit(get_document, member, f"/v1/changes?after={position}&timeout=80")
        merged = put_part(member, "p2?replace=p1", {"x": b"1"})
        (transaction,) = poll.result()["transactions"]

    assert transaction["position"] == merged.headers["Blobpool-Position"]
    assert [change["part"] for change in transaction["drops"]] == ["p1"]
    change = {"table": "events", "part": "p2", "bytes": 1}
    assert transaction["inserts"] == [change | {"content_hash": merged.document["content_hash"]}]


def test_member_without_storage_listens_and_answers_503(cluster):
    member = cluster.create_member("writer")
    with cluster.emulator.inject_fault("throttle"):
        member.start()
        member.wait_for_state("mounting")
        for target in ["/v1/tables", "/v1/tables/t/parts", PART_PATH, FILE_PATH, "/readyz"]:
            assert_error(send_request(member, "GET", target), 503, "not_mounted")
        assert_error(put_part(member, "p1", FILES), 503, "not_mounted")
        assert_error(send_request(member, "DELETE", PART_PATH), 503, "not_mounted")
        for target in ["/healthz", "/metrics", "/v1/status"]:
            assert send_request(member, "GET", target).status == 200
        wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "a request fails")
    member.wait_until_live()
    assert send_request(member, "GET", "/readyz").status == 200


def test_failed_read_is_a_503_before_the_header_and_a_broken_connection_after_it(cluster, member):
    content = random.Random(3).randbytes(50_000_000)
    member.client.insert_part("events", "p1", {"a.bin": content * 4})
    reader = cluster.start_member("reader", follow=["writer"], arguments=["--cache-size", "0"])
    streaming = open_connection(reader)
    streaming.request("GET", FILE_PATH)
    response = streaming.getresponse()
    assert response.status == 200

    with cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
        with ThreadPoolExecutor() as executor:
            late_read = executor.submit(
                send_request, reader, "GET", FILE_PATH, headers={"Range": "bytes=-10"}
            )
            with pytest.raises((http.client.IncompleteRead, ConnectionError)):
                response.read()
        assert_error(late_read.result(), 503, "storage_unavailable")
