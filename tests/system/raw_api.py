"""Requests to the member HTTP API exactly as written, without the Python client's retries."""

import http.client
import io
import json
import tarfile
from dataclasses import dataclass
from email.message import Message

PART_PATH = "/v1/tables/events/parts/p1"


@dataclass
class Reply:
    status: int
    headers: Message
    body: bytes

    @property
    def document(self):
        return json.loads(self.body)


def open_connection(member):
    return http.client.HTTPConnection(member.port.address, timeout=90)


def read_reply(connection):
    response = connection.getresponse()
    return Reply(response.status, response.headers, response.read())


def send_request(member, method, target, body=None, headers=None):
    """A dict `body` is sent as JSON."""
    connection = open_connection(member)
    try:
        content = json.dumps(body) if isinstance(body, dict) else body
        connection.request(method, target, content, headers or {})
        return read_reply(connection)
    finally:
        connection.close()


def list_problem_kinds(member):
    problems = send_request(member, "GET", "/v1/status").document["problems"]
    return [problem["kind"] for problem in problems]


def begin_upload(member, target, body):
    """Sends half of `body` once the member is reading it. Returns the connection and the rest."""
    connection = open_connection(member)
    connection.putrequest("PUT", target)
    connection.putheader("Content-Length", str(len(body)))
    connection.putheader("Expect", "100-continue")
    connection.endheaders()
    assert connection.sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    connection.send(body[: len(body) // 2])
    return connection, body[len(body) // 2 :]


def assert_error(reply, status, code, cause=""):
    """`cause` must occur in the message."""
    assert reply.status == status, reply.body
    error = reply.document["error"]
    assert (error["code"], error["transient"]) == (code, status == 503), error
    assert cause in error["message"]
    assert ("Retry-After" in reply.headers) == (status == 503)


def make_entry(name, entry_type, link_name=""):
    entry = tarfile.TarInfo(name)
    entry.type = entry_type
    entry.linkname = link_name
    return entry


def make_tar(entries, tar_format=tarfile.PAX_FORMAT):
    """`entries` maps names to contents, or is a list of (name, content) pairs and TarInfo."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tar_format) as archive:
        for entry in entries.items() if isinstance(entries, dict) else entries:
            if isinstance(entry, tarfile.TarInfo):
                archive.addfile(entry)
                continue
            header = tarfile.TarInfo(entry[0])
            header.size = len(entry[1])
            archive.addfile(header, io.BytesIO(entry[1]))
    return output.getvalue()


def write_directory(directory, files):
    for path, content in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)
    return directory
