"""A proxy in front of the emulator, which imitates the quirks of other stores."""

from contextlib import contextmanager

import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness import ADMIN_ACCESS_KEY, SECRET_KEY
from stub_server import run_stub_server

REQUEST_HEADERS = ("If-Match", "If-None-Match", "Range", "Content-MD5")
REPLY_HEADERS = ("ETag", "Last-Modified", "Content-Range", "Content-Length")


@contextmanager
def run_store_proxy(store_url, filter_request=None, filter_reply_headers=None):
    """Yields the proxy's URL.

    `filter_request` may change its AWSRequest, or refuse it by returning a status and an error
    code. `filter_reply_headers` may change its dictionary.
    """
    signer = S3SigV4Auth(Credentials(ADMIN_ACCESS_KEY, SECRET_KEY), "s3", "us-east-1")
    connections = urllib3.PoolManager(maxsize=32)

    def forward_request(handler):
        headers = {
            name: handler.headers[name] for name in REQUEST_HEADERS if name in handler.headers
        }
        request = AWSRequest(
            handler.command, store_url + handler.path, headers, handler.read_body()
        )
        if refusal := filter_request and filter_request(request):
            status, code = refusal
            handler.send_reply(status, f"<Error><Code>{code}</Code></Error>".encode())
            return
        signer.add_auth(request)
        reply = connections.request(
            request.method, request.url, body=request.data, headers=dict(request.headers)
        )
        headers = {name: reply.headers[name] for name in REPLY_HEADERS if name in reply.headers}
        if filter_reply_headers:
            filter_reply_headers(headers)
        handler.send_reply(reply.status, reply.data, headers)

    with run_stub_server(forward_request) as url:
        yield url
