"""Clients that stop in the middle of a request, for the isolation tests and benchmark."""

import http.client
import io
import json
import random
import resource
import socket
import ssl
import tarfile
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

from blobpool import Client
from harness.member import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, Member
from harness.waiting import map_in_parallel

FILE_CONTENT = random.Random(1).randbytes(16 << 20)
UPLOAD_CONTENT = random.Random(2).randbytes(2 << 20)
LISTED_NAMES = [f"{index:0400}" for index in range(2000)]
# Past the member's first receive buffer.
_SENT_BODY_SIZE = 1100 << 10
_CHUNK_SIZE = 64 << 10
_TIMEOUT = 90

NETWORK_KINDS = [
    *("api_reader", "api_uploader", "chunked_uploader", "api_document", "api_listing"),
    *("gateway_reader", "gateway_uploader", "gateway_document", "gateway_listing"),
    *("long_poll", "header"),
]
TLS_KINDS = [*NETWORK_KINDS, "handshake"]
MOUNT_KINDS = ["mount_reader", "mount_writer"]


@dataclass
class SlowClient:
    """`finish` completes the request and checks its result; `trickle` moves up to 1 KiB."""

    finish: Callable[[], object]
    close: Callable[[], object]
    trickle: Callable[[], object] = lambda: None


class _Exchange(io.RawIOBase):
    """An HTTP request of which a prefix is sent. As a file, it is the whole response."""

    def __init__(self, connection: socket.socket, unsent: memoryview) -> None:
        self._connection = connection
        self._unsent = unsent
        self._received = io.BytesIO()

    def transfer_kilobyte(self) -> None:
        self._connection.settimeout(_TIMEOUT if self._unsent else 0)
        if self._unsent:
            self._connection.sendall(self._unsent[:1024])
            self._unsent = self._unsent[1024:]
        else:
            with suppress(BlockingIOError, ssl.SSLWantReadError):
                self._received.write(self._connection.recv(1024))

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._received.readinto(buffer) or self._connection.recv_into(buffer)

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def finish_request(self, is_expected: Callable[[bytes], bool]) -> None:
        self._connection.settimeout(_TIMEOUT)
        self._connection.sendall(self._unsent)
        self._received.seek(0)
        response = http.client.HTTPResponse(self)  # type: ignore[arg-type]
        response.begin()
        body = response.read()
        assert response.status in (200, 201), (response.status, body)
        assert is_expected(body), body[:200]


def _make_tar(content: bytes) -> bytes:
    entry = tarfile.TarInfo("data")
    entry.size = len(content)
    return entry.tobuf() + content + bytes(-len(content) % 512 + 1024)


def _encode_chunks(body: bytes) -> bytes:
    chunks = [body[offset : offset + _CHUNK_SIZE] for offset in range(0, len(body), _CHUNK_SIZE)]
    return b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in [*chunks, b""])


_TAR = _make_tar(UPLOAD_CONTENT)
_CHUNKED_TAR = _encode_chunks(_TAR)
_PADDING = b" " * len(UPLOAD_CONTENT)
_TRANSACTION = b'{"operations":[{"op":"drop","table":"absent","part":"p"}]}' + _PADDING
_DELETE_DOCUMENT = b"<Delete><Object><Key>absent</Key></Object></Delete>" + _PADDING


def raise_open_file_limit() -> None:
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))


class SlowClientFactory:
    """Fills a member that has a gateway. `client` and `gateway` are ordinary, without retries."""

    def __init__(self, member: Member, ca_file: str | None = None) -> None:
        raise_open_file_limit()
        scheme = "https" if ca_file else "http"
        self._mount = member.mount
        self._url = member.url.replace("http", scheme)
        self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self.client = Client(self._url, ca_file=ca_file, retry_timeout=0)
        self.gateway = boto3.Session(
            GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, None, "us-east-1"
        ).client(
            "s3",
            endpoint_url=member.gateway_url.replace("http", scheme),
            verify=ca_file,
            config=Config(signature_version="s3v4", retries={"total_max_attempts": 1}),
        )
        with Client(self._url, ca_file=ca_file) as client:
            client.insert_part("files", "p", {"data": FILE_CONTENT})
            map_in_parallel(
                lambda name: client.insert_part("listed", name, {"a": b"1"}),
                LISTED_NAMES,
                thread_count=128,
            )

    def start_client(self, kind: str, index: int) -> SlowClient:
        """Returns a stalled client. Each needs another `index`."""
        name = f"slow-{index}"
        if kind.startswith("gateway"):
            return self._start_gateway_client(kind, name)
        if kind in MOUNT_KINDS:
            return self._open_file(kind, index)
        return (
            self._start_handshake() if kind == "handshake" else self._start_api_client(kind, name)
        )

    def _start_api_client(self, kind: str, name: str) -> SlowClient:
        def is_uploaded(_body: bytes) -> bool:
            return self.client.read_part("uploads", name) == {"data": UPLOAD_CONTENT}

        def has_all_names(body: bytes) -> bool:
            return [part["name"] for part in json.loads(body)["parts"]] == LISTED_NAMES

        def has_position(body: bytes) -> bool:
            return "position" in json.loads(body)

        if kind == "long_poll":
            position = self.client.request_json("GET", "/v1/changes")["position"]
            url = f"{self._url}/v1/changes?timeout=300&after={position}"
            return self._send_prefix("GET", url, has_position)
        method, path, is_expected, body = {
            "api_reader": ("GET", "tables/files/parts/p/files/data", FILE_CONTENT.__eq__, b""),
            "api_uploader": ("PUT", f"tables/uploads/parts/{name}", is_uploaded, _TAR),
            "chunked_uploader": ("PUT", f"tables/uploads/parts/{name}", is_uploaded, _CHUNKED_TAR),
            "api_document": ("POST", "transactions", has_position, _TRANSACTION),
            "api_listing": ("GET", "tables/listed/parts", has_all_names, b""),
            "header": ("GET", "changes", has_position, None),
        }[kind]
        return self._send_prefix(method, f"{self._url}/v1/{path}", is_expected, body)

    def _start_gateway_client(self, kind: str, name: str) -> SlowClient:
        upload = {"Bucket": "uploads", "Key": name}

        def is_uploaded(_body: bytes) -> bool:
            return bool(self.gateway.get_object(**upload)["Body"].read() == UPLOAD_CONTENT)

        def has_keys(key_count: int, body: bytes) -> bool:
            return body.count(b"<Key>") == key_count

        requests: dict[str, tuple[str, str, Callable[[bytes], bool], bytes]] = {
            "gateway_reader": ("GET", "files/p/data", FILE_CONTENT.__eq__, b""),
            "gateway_uploader": ("PUT", f"uploads/{name}", is_uploaded, UPLOAD_CONTENT),
            "gateway_document": ("POST", "uploads?delete", partial(has_keys, 1), _DELETE_DOCUMENT),
            "gateway_listing": ("GET", "listed?list-type=2", partial(has_keys, 1000), b""),
        }
        method, path, is_expected, body = requests[kind]
        request = AWSRequest(method, f"{self.gateway.meta.endpoint_url}/{path}")
        credentials = Credentials(GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY)
        S3SigV4QueryAuth(credentials, "s3", "us-east-1").add_auth(request)
        return self._send_prefix(method, request.url, is_expected, body)

    def _send_prefix(
        self, method: str, url: str, is_expected: Callable[[bytes], bool], body: bytes | None = b""
    ) -> SlowClient:
        """If `body` is None, it sends only half of the header."""
        parts = urlsplit(url)
        connection = _connect(url)
        if self._tls:
            connection = self._tls.wrap_socket(connection, server_hostname=parts.hostname)
        framing = f"Content-Length: {len(body or b'')}"
        if body is _CHUNKED_TAR:
            framing = "Transfer-Encoding: chunked"
        start_line = f"{method} {parts.path}?{parts.query} HTTP/1.1"
        connection.sendall(f"{start_line}\r\nHost: {parts.netloc}\r\n{framing}\r\n".encode())
        if body is None:
            exchange = _Exchange(connection, memoryview(b"\r\n"))
            return SlowClient(partial(exchange.finish_request, is_expected), connection.close)
        connection.sendall(b"\r\n" + body[:_SENT_BODY_SIZE])
        exchange = _Exchange(connection, memoryview(body)[_SENT_BODY_SIZE:])
        finish = partial(exchange.finish_request, is_expected)
        return SlowClient(finish, connection.close, exchange.transfer_kilobyte)

    def _start_handshake(self) -> SlowClient:
        """Sends the ClientHello, and ignores the answer."""
        assert self._tls
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = self._tls.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
        connection = _connect(self._url)

        def continue_handshake() -> None:
            with suppress(ssl.SSLWantReadError):
                session.do_handshake()
            connection.sendall(outgoing.read())

        def finish_handshake() -> None:
            while not session.version():
                assert incoming.write(connection.recv(_CHUNK_SIZE))
                continue_handshake()

        continue_handshake()
        return SlowClient(finish_handshake, connection.close)

    def _open_file(self, kind: str, index: int) -> SlowClient:
        if kind == "mount_reader":
            reader = (self._mount / "files/p/data").open("rb", buffering=0)
            offset = reader.seek(index * _CHUNK_SIZE % len(FILE_CONTENT))
            offset += len(reader.read(_CHUNK_SIZE))

            def finish_read() -> None:
                assert reader.readall() == FILE_CONTENT[offset:]

            return SlowClient(finish_read, reader.close)
        path = self._mount / f"files/slow-{index}"
        writer = path.open("wb", buffering=0)
        writer.write(UPLOAD_CONTENT[:_SENT_BODY_SIZE])

        def finish_write() -> None:
            writer.write(UPLOAD_CONTENT[writer.tell() :])
            writer.close()
            assert path.read_bytes() == UPLOAD_CONTENT

        def write_kilobyte() -> None:
            writer.write(UPLOAD_CONTENT[writer.tell() : writer.tell() + 1024])

        return SlowClient(finish_write, writer.close, write_kilobyte)


def _connect(url: str) -> socket.socket:
    connection = socket.socket()
    # On loopback, the kernel would otherwise receive megabytes on behalf of a stalled reader.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _CHUNK_SIZE)
    connection.settimeout(_TIMEOUT)
    connection.connect(("127.0.0.1", urlsplit(url).port))
    return connection
