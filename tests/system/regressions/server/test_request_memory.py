"""No request takes a member above its memory limit, or occupies its network threads."""

import json
import random
import socket
import tarfile
import time
from contextlib import ExitStack

import pytest
import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, map_in_parallel
from harness.process import get_peak_memory_mib
from known_bugs import xfail_known_bug, xfail_known_race
from raw_api import PART_PATH, assert_error, make_entry, send_request

pytestmark = pytest.mark.exhausting

MEMORY_LIMIT_MIB = 256
PEER_HEADER = b"POST /_peer HTTP/1.1\r\nHost: localhost\r\n"
END_OF_ARCHIVE = bytes(2 * tarfile.BLOCKSIZE)


@pytest.fixture
def member(cluster):
    arguments = [f"--memory-limit={MEMORY_LIMIT_MIB}MiB", "--threads=4"]
    return cluster.start_member("writer", gateway=True, arguments=arguments)


def connect_to(member):
    connection = socket.create_connection(("127.0.0.1", member.port.number), timeout=20)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def read_status(connection):
    return int(connection.recv(12, socket.MSG_WAITALL).split()[1])


def send_wrong_signature(member, fields, signed_names):
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    credential = f"{GATEWAY_ACCESS_KEY}/{timestamp[:8]}/us-east-1/s3/aws4_request"
    names = ";".join([*signed_names, "host", "x-amz-date"])
    headers = fields | {
        "x-amz-date": timestamp,
        "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        "Authorization": f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={names}, "
        f"Signature={'0' * 64}",
    }
    return urllib3.request("GET", f"{member.gateway_url}/bucket/key", headers=headers).status


def make_sparse_entry(region_count, file_size):
    sparse_map = b"%d\n" % region_count + b"0\n0\n" * region_count
    sparse_map += bytes(-len(sparse_map) % tarfile.BLOCKSIZE)
    entry = tarfile.TarInfo("data.bin")
    entry.size = len(sparse_map)
    entry.pax_headers = {
        "GNU.sparse.major": "1",
        "GNU.sparse.minor": "0",
        "GNU.sparse.name": entry.name,
        "GNU.sparse.realsize": str(file_size),
    }
    return entry.tobuf(tarfile.PAX_FORMAT) + sparse_map


def test_chunk_extensions_are_not_retained(cluster):
    # With a small memory limit, a slow body would be spooled instead.
    member = cluster.start_member("writer")
    chunk = b"1;" + b"e" * 4000 + b"\r\nx\r\n"
    with connect_to(member) as connection:
        connection.sendall(PEER_HEADER + b"Transfer-Encoding: chunked\r\n\r\n")
        initial_peak_mib = get_peak_memory_mib(member)
        for _ in range(20_000):
            connection.sendall(chunk)
            time.sleep(1e-5)  # Each read of the member then has one chunk.
        connection.sendall(b"0\r\n\r\n")
        read_status(connection)
    assert get_peak_memory_mib(member) - initial_peak_mib < 20


@pytest.mark.parametrize(("field_count", "expected_status"), [(1000, 413), (60_000, 431)])
def test_large_header_without_token_is_refused_before_its_body(
    member, field_count, expected_status
):
    with connect_to(member) as connection:
        connection.sendall(PEER_HEADER + b"a:\r\n" * field_count + b"Content-Length: 1\r\n\r\n")
        assert read_status(connection) == expected_status


def test_large_headers_of_running_requests_are_bounded(member):
    header = (
        f"PUT {PART_PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n"
        f"Expect: 100-continue\r\nPadding: {'x' * 250_000}\r\n\r\n"
    )
    statuses = []
    with ExitStack() as stack:
        for _ in range(100):
            connection = stack.enter_context(connect_to(member))
            connection.sendall(header.encode())
            statuses.append(read_status(connection))
        assert member.client.list_tables() == []
    assert (statuses[0], statuses[-1]) == (100, 503)


def test_repeated_signed_header_is_refused(member):
    assert send_wrong_signature(member, {"a": "v" * 50_000}, ["a", "A"] * 2500) == 400
    assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


def test_many_signed_headers_are_refused_before_the_signature_is_computed(member):
    fields = {f"{index:x}": "" for index in range(10_000)}
    assert send_wrong_signature(member, fields, fields) == 431


def test_sparse_map_is_bounded(member):
    reply = send_request(member, "PUT", PART_PATH, make_sparse_entry(1 << 24, 1) + END_OF_ARCHIVE)
    assert_error(reply, 413, "too_large", "sparse map")
    reply = send_request(member, "PUT", PART_PATH, make_sparse_entry(400_000, 1) + END_OF_ARCHIVE)
    assert reply.status == 201
    assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


def test_large_manifest_stays_within_the_limit(member):
    links = [make_entry(f"link-{index}", tarfile.LNKTYPE, "data.bin") for index in range(32_000)]
    archive = make_sparse_entry(1, 128 << 20) + b"".join(link.tobuf() for link in links)
    assert send_request(member, "PUT", PART_PATH, archive + END_OF_ARCHIVE).status in (201, 413)
    with xfail_known_bug("large_manifest_exceeds_memory_limit"):
        assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


def test_parsed_documents_stay_within_the_limit(member):
    body = b'{"operations":[%s0]}' % (b"0," * 8_000_000)
    replies = map_in_parallel(
        lambda _: send_request(member, "POST", "/v1/transactions", body), range(8)
    )
    assert {reply.status for reply in replies} <= {400, 413, 503}
    assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


@pytest.mark.parametrize("is_chunked", [False, True])
def test_largest_transactions_are_parsed_within_the_limit(member, is_chunked):
    name = "n" * 20
    rename = {"op": "rename", "table": name, "part": name, "to_table": name, "to_part": name}
    body = json.dumps({"operations": [rename] * 99_999 + [{}]}).encode()

    def send_transaction(_):
        content = iter([body]) if is_chunked else body
        return send_request(member, "POST", "/v1/transactions", content)

    replies = [
        reply for reply in map_in_parallel(send_transaction, range(8)) if reply.status != 503
    ]
    assert replies
    for reply in replies:
        assert_error(reply, 400, "invalid_argument", "99999")
    assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


def test_waiting_transactions_stay_within_the_limit(start_cluster):
    arguments = [f"--memory-limit={MEMORY_LIMIT_MIB}MiB", "--threads=4"]
    member = start_cluster(latency="s3").start_member("writer", arguments=arguments)
    parts = [f"{index:060}" for index in range(100_000)]
    bodies = []
    for table in (f"table_{index}" for index in range(8)):
        member.client.insert_part(table, parts[0], {"data": b"rows"})
        operations = [{"op": "drop", "table": table, "part": part} for part in parts]
        bodies.append(json.dumps({"operations": operations}).encode())

    def stays_within_limit():
        statuses = map_in_parallel(
            lambda body: send_request(member, "POST", "/v1/transactions", body).status, bodies
        )
        assert set(statuses) - {503} == {200}
        return get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB

    xfail_known_race(
        "waiting_documents_exceed_memory_limit", stays_within_limit, max_attempt_count=10
    )


@pytest.mark.parametrize(
    "element", [b"<a/>", b"<a%s/>" % (b' b=""' * 20)], ids=["tags", "attributes"]
)
def test_xml_documents_are_parsed_within_the_limit(member, element):
    body = b"<Delete>%s</Delete>" % (element * (8_000_000 // len(element)))

    def send_document(_):
        request = AWSRequest("POST", f"{member.gateway_url}/bucket?delete", data=body)
        credentials = Credentials(GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY)
        S3SigV4Auth(credentials, "s3", "us-east-1").add_auth(request)
        headers = dict(request.headers)
        return urllib3.request(
            "POST", request.url, body=body, headers=headers, timeout=120, retries=False
        )

    replies = [reply for reply in map_in_parallel(send_document, range(16)) if reply.status != 503]
    assert replies and all(b"MalformedXML" in reply.data for reply in replies)
    assert get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB


def test_smallest_memory_limit_is_kept(cluster):
    member = cluster.start_member("writer", arguments=["--memory-limit=64MiB"])

    def insert_and_read(index):
        files = {"data.bin": random.Random(index).randbytes(32 << 20)}
        member.client.insert_part("events", f"part-{index}", files)
        assert member.client.read_part("events", f"part-{index}") == files

    map_in_parallel(insert_and_read, range(16), thread_count=8)
    assert get_peak_memory_mib(member) <= 64
