"""`init` and `serve` refuse a store that ignores the conditions of a PUT."""

from contextlib import contextmanager

import pytest
import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness import ADMIN_ACCESS_KEY, POOL_PREFIX, POOL_URL, SECRET_KEY
from stub_server import run_stub_server

CONDITION_HEADERS = ["If-Match", "If-None-Match"]


@contextmanager
def run_proxy(store_url, removed_header):
    """Yields the URL of a proxy that forwards each PUT without `removed_header`."""
    signer = S3SigV4Auth(Credentials(ADMIN_ACCESS_KEY, SECRET_KEY), "s3", "us-east-1")

    def forward_request(handler):
        headers = {
            name: handler.headers[name]
            for name in (*CONDITION_HEADERS, "Range", "Content-MD5")
            if name in handler.headers and (handler.command, name) != ("PUT", removed_header)
        }
        request = AWSRequest(
            handler.command, store_url + handler.path, headers, handler.read_body()
        )
        signer.add_auth(request)
        response = urllib3.request(
            request.method, request.url, body=request.data, headers=dict(request.headers)
        )
        names = ("ETag", "Last-Modified", "Content-Range", "Content-Length")
        reply_headers = {name: response.headers[name] for name in names if name in response.headers}
        handler.send_reply(response.status, response.data, reply_headers)

    with run_stub_server(forward_request) as url:
        yield url


def test_init_accepts_the_proxy_when_it_forwards_both_conditions(start_cluster):
    cluster = start_cluster(initialize=False)

    with run_proxy(cluster.store.url, removed_header=None) as url:
        cluster.run_cli("init", "--pool", POOL_URL, "--endpoint", url)

    assert f"{POOL_PREFIX}/pool/config" in cluster.store.list_objects()


@pytest.mark.parametrize("header", CONDITION_HEADERS)
def test_init_refuses_a_store_that_ignores_a_condition(start_cluster, header):
    cluster = start_cluster(initialize=False)

    with run_proxy(cluster.store.url, header) as url:
        for _ in ("empty prefix", "prefix with the objects of the first attempt"):
            result = cluster.run_cli("init", "--pool", POOL_URL, "--endpoint", url, check=False)
            assert result.returncode == 1
            assert header in result.stderr


@pytest.mark.parametrize("header", CONDITION_HEADERS)
def test_serve_refuses_a_store_that_ignores_a_condition(cluster, header):
    with run_proxy(cluster.store.url, header) as url:
        cluster.pool_arguments = ["--pool", POOL_URL, "--endpoint", url]
        member = cluster.create_member("writer")
        member.start()
        assert member.wait_for_exit() == 1

    assert header in member.read_log()
    assert not cluster.store.list_objects(f"{POOL_PREFIX}/heads/")
