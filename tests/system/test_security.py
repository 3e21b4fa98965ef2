"""Tokens, TLS, secrets and the protection of loopback listeners."""

import json

import boto3
import pytest

from blobpool import Client, TransientError
from harness import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, SECRET_KEY, wait_until
from harness.certificates import create_certificate
from raw_api import PART_PATH, assert_error, make_tar, send_request

TOKEN = "full-access-token"
READ_ONLY_TOKEN = "read-only-token"
TOKENS = {"BLOBPOOL_TOKEN": TOKEN, "BLOBPOOL_READ_ONLY_TOKEN": READ_ONLY_TOKEN}
TAR = make_tar({"a": b"1"})
WRITES = [
    ("PUT", PART_PATH),
    ("DELETE", PART_PATH),
    ("POST", "/v1/transactions"),
    ("POST", "/v1/gc"),
    ("PUT", "/v1/snapshots/s"),
    ("PUT", "/v1/follows"),
]
READS = [
    "/v1/tables",
    "/v1/status",
    "/v1/health",
    "/v1/health/tables",
    "/v1/members",
    "/v1/gc",
    "/v1/history",
    "/metrics",
]


def authorize(token):
    return {"Authorization": f"Bearer {token}"}


def test_tokens_and_their_scopes(cluster):
    member = cluster.start_member("writer", environment=TOKENS)

    for headers in [{}, authorize(""), authorize(TOKEN[:-1]), authorize(TOKEN + "x")]:
        for method, target in [*WRITES, *(("GET", target) for target in READS)]:
            assert_error(send_request(member, method, target, TAR, headers), 401, "unauthorized")
    for method, target in WRITES:
        reply = send_request(member, method, target, TAR, authorize(READ_ONLY_TOKEN))
        assert_error(reply, 401, "unauthorized", "read-only")
    for target in READS:
        assert send_request(member, "GET", target, None, authorize(READ_ONLY_TOKEN)).status == 200
    for target in ["/healthz", "/readyz", "/"]:
        assert send_request(member, "GET", target).status == 200
    assert send_request(member, "PUT", PART_PATH, TAR, authorize(TOKEN)).status == 201


def test_peer_endpoint_refuses_a_message_that_is_not_signed(member):
    for body in [b"", b"x" * 100]:
        assert_error(send_request(member, "POST", "/_peer", body), 401, "unauthorized")
    assert_error(send_request(member, "POST", "/_peer", bytes(5_000_000)), 413, "too_large")


def test_loopback_listener_refuses_what_a_web_page_would_send(member):
    for headers in [
        {"Origin": "https://example.org"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": f"rebound.example.org:{member.port.number}"},
        {"Host": "localhost.example.org"},
    ]:
        for method, target in [*WRITES, ("GET", "/v1/tables")]:
            assert_error(send_request(member, method, target, TAR, headers), 401, "unauthorized")
    assert member.client.list_tables() == []
    for host in ["localhost", "localhost:9000", "[::1]:9000"]:
        assert send_request(member, "GET", "/v1/tables", headers={"Host": host}).status == 200


def test_stored_file_is_never_served_as_a_web_page(member):
    member.client.insert_part("events", "p1", {"a.html": b"<script></script>"})
    headers = send_request(member, "GET", f"{PART_PATH}/files/a.html").headers
    assert headers["Content-Type"] == "application/octet-stream"
    assert headers["X-Content-Type-Options"] == "nosniff"


def test_listener_off_loopback_requires_a_token(cluster, tmp_path):
    arguments = ["serve", "--check", *cluster.pool_arguments, "--member", "m"]
    arguments += ["--state-directory", tmp_path, "--listen", "0.0.0.0:0"]

    refused = cluster.run_cli(*arguments, check=False)

    assert refused.returncode == 2 and "BLOBPOOL_TOKEN" in refused.stderr
    cluster.run_cli(*arguments, environment=TOKENS)


def test_no_secret_appears_in_logs_or_replies(cluster):
    member = cluster.start_member(
        "writer", gateway=True, arguments=["--log-level", "debug"], environment=TOKENS
    )
    member.client.insert_part("events", "p1", {"a": b"1"})
    texts = [send_request(member, "GET", path, None, authorize(TOKEN)).body for path in READS]
    texts.append(send_request(member, "PUT", PART_PATH, TAR, authorize(READ_ONLY_TOKEN)).body)
    texts.append(send_request(member, "GET", "/v1/tables", None, authorize(TOKEN + "x")).body)
    status = cluster.run_cli("status", "--json", "--server", member.url, environment=TOKENS)
    member.terminate()

    text = b"".join(texts).decode() + status.stdout + member.read_log()
    assert "request_failed" in text
    for secret in [TOKEN, READ_ONLY_TOKEN, SECRET_KEY, GATEWAY_SECRET_KEY]:
        assert secret not in text


def test_tls_covers_clients_peers_and_the_gateway(cluster, tmp_path):
    certificate, key = create_certificate(tmp_path)
    arguments = ["--tls-certificate", certificate, "--tls-key", key]
    writer = cluster.create_member("writer", gateway=True, arguments=arguments, environment=TOKENS)
    writer.start()
    url = f"https://{writer.port.address}"
    reader = cluster.start_member(
        "reader", follow=["writer"], arguments=["--peer-ca-file", certificate]
    )

    with Client(url, token=TOKEN, ca_file=certificate) as client:
        position = client.insert_part("events", "p1", {"a": b"1"}).position
    assert reader.client.read_part("events", "p1", min_position=position) == {"a": b"1"}
    wait_until(
        lambda: reader.client.request_json("GET", "/v1/status")["sources"][0]["is_peer_connected"],
        "the reader follows over TLS",
    )
    gateway = boto3.Session(GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY).client(
        "s3", endpoint_url=writer.gateway_url.replace("http:", "https:"), verify=certificate
    )
    # Over TLS, boto3 sends the body in aws-chunked encoding with a trailing checksum.
    gateway.put_object(Bucket="events", Key="object", Body=b"2")
    assert gateway.get_object(Bucket="events", Key="object")["Body"].read() == b"2"

    def list_tables(*arguments):
        command = ["ls", "--json", "--server", url, "--retry-timeout", "0s", *arguments]
        return cluster.run_cli(*command, environment=TOKENS, check=False)

    assert json.loads(list_tables("--ca-file", certificate).stdout)["tables"][0]["name"] == "events"
    assert "certificate" in list_tables().stderr
    with pytest.raises(TransientError):
        writer.make_client(retry_timeout=0).list_tables()
