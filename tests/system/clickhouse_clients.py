"""ClickHouse's client libraries and its native protocol, behind one interface."""

import itertools
import json
import subprocess

from harness import ROOT_DIRECTORY, bind_to_parent
from harness.clickhouse import ClickHouseError
from harness.native_client import NativeClient

_DIRECTORY = ROOT_DIRECTORY / "tests/system/clickhouse"
_CONNECT_PYTHON = ROOT_DIRECTORY / ".test-tools/envs/clickhouse-connect/bin/python"
# By library: a path that `make clickhouse` installs, and the command of its client process.
LIBRARIES = {
    "clickhouse-connect": (_CONNECT_PYTHON, [_CONNECT_PYTHON, _DIRECTORY / "connect_client.py"]),
    "@clickhouse/client": (
        _DIRECTORY / "node_modules/@clickhouse/client",
        ["node", _DIRECTORY / "node_client.mjs"],
    ),
}


class LibraryClient:
    """A process of one of LIBRARIES, which answers each line of JSON with another."""

    def __init__(self, library, url):
        _, command = LIBRARIES[library]
        self._process = subprocess.Popen(
            bind_to_parent([*command, url]),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def run_query(self, query):
        return self._send_request(query=query)

    def insert_rows(self, table, rows, columns="*", **settings):
        """Only clickhouse-connect uses `columns`."""
        self._send_request(table=table, rows=rows, columns=columns, settings=settings)

    def close(self):
        with self._process:
            self._process.kill()

    def _send_request(self, **request):
        print(json.dumps(request), file=self._process.stdin, flush=True)
        reply = json.loads(self._process.stdout.readline())
        if "error" in reply:
            raise ClickHouseError(reply["error"])
        return reply["rows"]


class NativeFailoverClient:
    """Keeps one connection. After an error, its next call connects to the next of `servers`."""

    def __init__(self, servers):
        self._servers = itertools.cycle(servers)
        self._connection = None

    def run_query(self, query):
        return self._call_method(NativeClient.run_query, {}, query)

    def insert_rows(self, table, rows, **settings):
        self._call_method(NativeClient.insert_rows, settings, table, rows)

    def close(self):
        if self._connection:
            self._connection.close()
        self._connection = None

    def _call_method(self, method, settings, *arguments):
        try:
            self._connection = self._connection or NativeClient(next(self._servers))
            self._connection.settings = settings
            return method(self._connection, *arguments)
        except (ClickHouseError, OSError) as error:
            self.close()
            raise ClickHouseError(str(error)) from error
