"""Serves embedded ClickHouse through a subset of ClickHouse's HTTP interface.

The statement is the `query` parameter followed by the body. The reply is TabSeparated, unless the
statement has a FORMAT clause or the request has `default_format`. Statements run concurrently. With
$CLICKHOUSE_USER set, a request needs basic authentication with it and $CLICKHOUSE_PASSWORD.

This file uses only the standard library and libchdb.so. That is ClickHouse with patches: it takes a
failed read for the end of the file and ignores a failed write, where clickhouse-server throws. It
can also return the partial result of a killed SELECT, which this server replaces with an error.
"""

import argparse
import base64
import contextlib
import ctypes
import os
import re
import resource
import sys
import threading
import traceback
import uuid
from collections import deque
from concurrent.futures import Future
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit
from xml.etree import ElementTree

# The settings that a request can have as parameters.
PARSER_LIMITS = ("max_query_size", "max_ast_elements")
# A request can disable both of these. Such requests run one at a time.
CONCURRENCY_LIMITS = ("max_concurrent_queries_for_all_users", "max_concurrent_queries_for_user")

ASYNCHRONOUS_KILL = re.compile(rb"(/\*[^*]*\*/ *)?KILL QUERY .* ASYNC\b")
# Such a listing is exempt from the concurrency limits.
SELECT_LISTING = (
    b"SELECT query_id, arrayJoin(thread_ids) FROM system.processes WHERE query_kind = 'Select'"
)
CANCELLATION_ERROR = "Code: 394. DB::Exception: Query was cancelled. (QUERY_WAS_CANCELLED)"


class StatementError(Exception):
    """ClickHouse's error message."""


def find_setting(configuration_path: Path, element_path: str) -> str | None:
    for path in [configuration_path, *configuration_path.with_suffix(".d").glob("*.xml")]:
        if value := ElementTree.parse(path).findtext(element_path):
            return value
    return None


def find_database_disk(configuration_path: Path) -> Path | None:
    """Returns the directory of the disk that the setting database_disk names, if it is set."""
    disk = find_setting(configuration_path, "database_disk/disk")
    path = disk and find_setting(configuration_path, f"storage_configuration/disks/{disk}/path")
    return Path(path) if path else None


def create_server_databases(disk_directory: Path) -> None:
    """Creates the Atomic databases `system` and `default` if absent, as clickhouse-server does."""
    for name in ("system", "default"):
        path = disk_directory / f"metadata/{name}.sql"
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            staging_path = path.with_suffix(".sql.tmp")
            staging_path.write_text(f"ATTACH DATABASE _ UUID '{uuid.uuid4()}'\nENGINE = Atomic\n")
            staging_path.rename(path)


class Engine:
    """One ClickHouse instance, with a connection for each concurrent statement."""

    def __init__(self, library_path: Path, state_directory: Path, configuration_path: Path) -> None:
        # ClickHouse itself must detect a disk that is not writable.
        with contextlib.suppress(OSError):
            create_server_databases(find_database_disk(configuration_path) or state_directory)
        # The embedded build loads the databases, from any disk, only if this file exists.
        (state_directory / "metadata").mkdir(parents=True, exist_ok=True)
        (state_directory / "metadata/system.sql").touch()
        self._library = ctypes.CDLL(str(library_path))
        pointer, text, size = ctypes.c_void_p, ctypes.c_char_p, ctypes.c_size_t
        for name, result_type, argument_types in [
            ("chdb_connect", ctypes.POINTER(pointer), [ctypes.c_int, ctypes.POINTER(text)]),
            ("chdb_query_n", pointer, [pointer, text, size, text, size]),
            ("chdb_result_error", text, [pointer]),
            ("chdb_result_buffer", pointer, [pointer]),
            ("chdb_result_length", size, [pointer]),
            ("chdb_destroy_query_result", None, [pointer]),
        ]:
            function = getattr(self._library, name)
            function.restype, function.argtypes = result_type, argument_types
        self._arguments = [
            b"clickhouse",
            b"--log-level=error",
            # The embedded build gives this name to a database that ignores database_disk.
            b"--default_database=.embedded",
            os.fsencode(f"--path={state_directory}"),
            os.fsencode(f"--config-file={configuration_path}"),
        ]
        self._idle_connections = deque([self._open_connection()])
        # At a concurrency limit, ClickHouse would refuse the SET too.
        self._unlimited_connection = self._open_connection()
        self._unlimited_connection_lock = threading.Lock()
        for name in CONCURRENCY_LIMITS:
            with contextlib.suppress(StatementError):
                self._run_on_connection(
                    self._unlimited_connection, f"SET {name} = 0".encode(), b"TSV"
                )
        # By the thread of each running statement: for each concurrent KILL, its victims' threads.
        self._concurrent_kills: dict[int, list[Future[set[int]]]] = {}

    def run_statement(
        self, statement: bytes, output_format: bytes, limits: dict[str, int]
    ) -> bytes:
        if ASYNCHRONOUS_KILL.match(statement):
            return self._kill_queries(statement, output_format, limits)
        thread_id = threading.get_native_id()
        kills = self._concurrent_kills[thread_id] = []
        try:
            output = self._run_on_idle_connection(statement, output_format, limits)
        finally:
            del self._concurrent_kills[thread_id]
        if any(thread_id in kill.result() for kill in kills):
            raise StatementError(CANCELLATION_ERROR)
        return output

    def run_without_concurrency_limits(self, statement: bytes, output_format: bytes) -> bytes:
        with self._unlimited_connection_lock:
            return self._run_on_connection(self._unlimited_connection, statement, output_format)

    def _kill_queries(
        self, statement: bytes, output_format: bytes, limits: dict[str, int]
    ) -> bytes:
        kill: Future[set[int]] = Future()
        for kills in list(self._concurrent_kills.values()):
            kills.append(kill)
        thread_ids = set()
        try:
            listing = self._run_on_idle_connection(SELECT_LISTING, b"TSV", {})
            output = self._run_on_idle_connection(statement, output_format, limits)
            for line in listing.splitlines():
                query_id, thread_id = line.split(b"\t")
                if query_id in output:
                    thread_ids.add(int(thread_id))
            return output
        finally:
            kill.set_result(thread_ids)

    def _run_on_idle_connection(
        self, statement: bytes, output_format: bytes, limits: dict[str, int]
    ) -> bytes:
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = self._open_connection()
        try:
            for name, value in limits.items():
                self._run_on_connection(connection, f"SET {name} = {value}".encode(), b"TSV")
            return self._run_on_connection(connection, statement, output_format)
        except StatementError:
            # The library prepends a failed query's partial output to the connection's next result.
            self._run_on_connection(connection, b"SELECT 1", output_format)
            raise
        finally:
            for name in limits:
                self._run_on_connection(connection, f"SET {name} = DEFAULT".encode(), b"TSV")
            self._idle_connections.append(connection)

    def _run_on_connection(self, connection: int, statement: bytes, output_format: bytes) -> bytes:
        library = self._library
        result = library.chdb_query_n(
            connection, statement, len(statement), output_format, len(output_format)
        )
        try:
            if message := library.chdb_result_error(result):
                raise StatementError(message.decode(errors="replace"))
            return ctypes.string_at(
                library.chdb_result_buffer(result), library.chdb_result_length(result)
            )
        finally:
            library.chdb_destroy_query_result(result)

    def _open_connection(self) -> int:
        arguments = (ctypes.c_char_p * len(self._arguments))(*self._arguments)
        if not (handle := self._library.chdb_connect(len(arguments), arguments)):
            raise StatementError("ClickHouse failed to start")
        return int(handle[0])


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1
    server: "Server"

    def do_GET(self) -> None:
        self.do_POST()

    def do_POST(self) -> None:
        parameters = dict(parse_qsl(urlsplit(self.path).query))
        statement = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "query" in parameters:
            statement = parameters["query"].encode() + b"\n" + statement
        if not statement:
            self._send_reply(HTTPStatus.OK, b"Ok.\n")
        elif not self._is_authorized():
            self._send_reply(HTTPStatus.FORBIDDEN, b"Code: 516. Authentication failed.\n")
        else:
            output_format = parameters.get("default_format", "TabSeparated").encode()
            limits = {name: int(parameters[name]) for name in PARSER_LIMITS if name in parameters}
            try:
                engine = self.server.engine
                if all(parameters.get(name) == "0" for name in CONCURRENCY_LIMITS):
                    output = engine.run_without_concurrency_limits(statement, output_format)
                else:
                    output = engine.run_statement(statement, output_format, limits)
                self._send_reply(HTTPStatus.OK, output)
            except StatementError as error:
                self._send_reply(HTTPStatus.INTERNAL_SERVER_ERROR, f"{error}\n".encode())

    def log_message(self, *arguments: object) -> None:
        """Disables the access log."""

    def _is_authorized(self) -> bool:
        if not (user := os.environ.get("CLICKHOUSE_USER")):
            return True
        credentials = f"{user}:{os.environ.get('CLICKHOUSE_PASSWORD', '')}".encode()
        return self.headers["Authorization"] == f"Basic {base64.b64encode(credentials).decode()}"

    def _send_reply(self, status: HTTPStatus, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, listen_address: str, engine: Engine) -> None:
        host, _, port = listen_address.rpartition(":")
        super().__init__((host, int(port)), RequestHandler)
        self.engine = engine

    def handle_error(self, *request: object) -> None:
        """A killed client is no error."""
        if not isinstance(sys.exc_info()[1], ConnectionError):
            traceback.print_exc()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", type=Path, required=True, help="the path of libchdb.so")
    parser.add_argument("--state-directory", type=Path, required=True)
    parser.add_argument("--config-file", type=Path, required=True)
    parser.add_argument("--listen", default="127.0.0.1:8123", metavar="HOST:PORT")
    options = parser.parse_args()
    # clickhouse-server does this too.
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    engine = Engine(options.library, options.state_directory, options.config_file)
    Server(options.listen, engine).serve_forever()


if __name__ == "__main__":
    main()
