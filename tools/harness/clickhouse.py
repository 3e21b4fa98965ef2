"""The embedded ClickHouse of the npm package chdb, with its own HTTP and TCP handlers."""

import json
import platform
import re
import shutil
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlencode
from xml.sax.saxutils import escape

import urllib3

from harness.process import ROOT_DIRECTORY, ReservedPort, ServerProcess
from harness.s3_endpoint import S3Endpoint

_ARCHITECTURE = "arm64" if platform.machine() == "aarch64" else "x64"
_PACKAGE_DIRECTORY = ROOT_DIRECTORY / "tests/system/clickhouse/node_modules"
CHDB_LIBRARY = _PACKAGE_DIRECTORY / f"@chdb/lib-linux-{_ARCHITECTURE}-gnu/libchdb.so"

# The embedded build defaults to one or two threads in each background pool.
_BASE_CONFIGURATION = """<clickhouse>
  <send_crash_reports><enabled>false</enabled></send_crash_reports>
  <background_pool_size>16</background_pool_size>
  <background_common_pool_size>8</background_common_pool_size>
  <background_schedule_pool_size>16</background_schedule_pool_size>
  <user_directories><users_xml><path>users.xml</path></users_xml></user_directories>
</clickhouse>
"""
# As in ClickHouse's packages, `default` manages access, and users.d is merged into this file.
# The profile restores the defaults of clickhouse-server that the embedded build changes.
_USERS_CONFIGURATION = """<clickhouse>
  <profiles><default>
    <implicit_select>0</implicit_select><storage_file_read_method>pread</storage_file_read_method>
  </default></profiles>
  <users><default>
    <password/><profile>default</profile><access_management>1</access_management>
    <default_database>default</default_database>
  </default></users>
</clickhouse>
"""
# The embedded build itself logs in as `default`, without a password, and keeps that session.
_SOLE_USER_CONFIGURATION = """<clickhouse>
  <profiles><embedded><max_sessions_for_user>1</max_sessions_for_user></embedded></profiles>
  <users>
    <default><profile>embedded</profile></default>
    <{user}>
      <password>{password}</password><profile>default</profile>
      <access_management>1</access_management><default_database>default</default_database>
    </{user}>
  </users>
</clickhouse>
"""
# Stack frames have no symbols, and the agent retries a row policy that this build cannot store.
_OMITTED_LOG_LINE = re.compile(
    r"^(\d+\. .* @ 0x\w+|.*ACCESS_STORAGE_FOR_INSERTION_NOT_FOUND.*| \(version .*|)\n", re.MULTILINE
)
# Precedes an error in a reply whose status has been sent already.
_EXCEPTION_MARKER = b"__exception__"

DiskType = Literal["s3", "s3_plain_rewritable"]


class ClickHouseError(Exception):
    """A statement has failed, or the server has not answered."""


class ClickHouseClient:
    """Thread-safe."""

    def __init__(self, url: str, headers: dict[str, str] | None = None) -> None:
        self.url = url
        self._connections = urllib3.PoolManager(maxsize=64, headers=headers)

    def run_query(
        self, statement: str, timeout: float = 300, *, settings: Mapping[str, object] | None = None
    ) -> list[list[Any]]:
        """Runs one statement, with `settings` as URL parameters, and returns the rows."""
        parameters = urlencode({"default_format": "JSONCompactEachRow", **(settings or {})})
        output = bytearray()
        try:
            response = self._connections.request(
                "POST",
                f"{self.url}/?{parameters}",
                body=statement.encode(),
                retries=False,
                timeout=timeout,
                preload_content=False,
            )
            while chunk := response.read1():
                output += chunk
        except urllib3.exceptions.HTTPError as error:
            if _EXCEPTION_MARKER not in output:
                raise ClickHouseError(f"no answer to {statement[:200]!r}: {error}") from None
            del output[: output.find(b"Code: ", output.find(_EXCEPTION_MARKER))]
        else:
            response.release_conn()
            if response.status == 200 and "X-ClickHouse-Exception-Code" not in response.headers:
                return [json.loads(line) for line in output.splitlines()]
        message = output.decode(errors="replace").strip()
        raise ClickHouseError(f"{message} statement={statement[:200]!r}")

    def fetch_value(self, query: str) -> Any:
        [[value]] = self.run_query(query)
        return value


class ClickHouse(ServerProcess, ClickHouseClient):
    """One server, whose local state in `directory` survives a restart.

    `port` serves HTTP, and `tcp_port` the native protocol. As a context manager, it starts the
    server and finally kills it.
    """

    def __init__(self, directory: Path) -> None:
        ServerProcess.__init__(self, directory.with_name(f"{directory.name}.log"))
        ClickHouseClient.__init__(self, self.url)
        self.directory = directory
        self.tcp_port = ReservedPort()
        self.start_timeout = 90.0
        (directory / "config.d").mkdir(parents=True, exist_ok=True)
        (directory / "config.xml").write_text(_BASE_CONFIGURATION)
        (directory / "users.d").mkdir(exist_ok=True)
        (directory / "users.xml").write_text(_USERS_CONFIGURATION)
        self.command = [
            *(sys.executable, ROOT_DIRECTORY / "tools/clickhouse_server.py"),
            *("--library", CHDB_LIBRARY),
            *("--state-directory", directory / "state"),
            *("--config-file", directory / "config.xml"),
            *("--listen", self.port.address),
            *("--tcp-port", str(self.tcp_port.number)),
        ]

    def __enter__(self) -> "ClickHouse":
        self.restart()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def write_configuration(self, name: str, document: str, directory: str = "config.d") -> None:
        """Writes `directory`/`name`.xml, which applies to the next start."""
        (self.directory / directory / f"{name}.xml").write_text(document)

    def require_credentials(self, user: str, password: str) -> ClickHouseClient:
        """From the next start, refuses `default` and accepts `user`, whose client it returns."""
        document = _SOLE_USER_CONFIGURATION.format(user=user, password=escape(password))
        self.write_configuration("credentials", document, "users.d")
        return ClickHouseClient(self.url, urllib3.make_headers(basic_auth=f"{user}:{password}"))

    def remove_credentials(self) -> None:
        """Undoes require_credentials from the next start."""
        (self.directory / "users.d/credentials.xml").unlink()

    def erase_disk(self) -> None:
        shutil.rmtree(self.directory / "state", ignore_errors=True)

    def restart(self) -> None:
        """Kills the process if it is running, starts it, and waits until its tables are loaded."""
        self.kill()
        self.start()
        self.wait_until_listening(self.start_timeout)

    def read_log(self) -> str:
        return _OMITTED_LOG_LINE.sub("", super().read_log())

    def close(self) -> None:
        super().close()
        self.tcp_port.close()


def summarize_table(server: ClickHouseClient, table: str) -> list[int]:
    """Reads every column, and returns the row count and a checksum that merges do not change."""
    checksum = "sum(cityHash64(formatRow('TSKV', *)))"
    return server.run_query(f"SELECT count(), {checksum} FROM {table} SETTINGS final = 1")[0]


def format_s3_disk(
    endpoint: S3Endpoint, path: str, disk_type: DiskType, *, is_read_only: bool = False
) -> str:
    """Returns the value of the table setting `disk`. `path` is BUCKET/PREFIX."""
    return (
        f"disk(type={disk_type}, endpoint='{endpoint.url}/{path}/', region='us-east-1',"
        f" readonly={int(is_read_only)}, use_environment_credentials=0, skip_access_check=1,"
        f" access_key_id='{endpoint.access_key}', secret_access_key='{endpoint.secret_key}')"
    )


def format_s3_settings(
    endpoint: S3Endpoint, path: str, disk_type: DiskType, *, is_read_only: bool = False
) -> str:
    """Returns the SETTINGS clause of a MergeTree table that has `path` to itself."""
    settings = [f"disk={format_s3_disk(endpoint, path, disk_type, is_read_only=is_read_only)}"]
    if disk_type == "s3_plain_rewritable":
        # A reader may still use a part that the writer has merged away.
        lifetime_setting = "refresh_parts_interval=1" if is_read_only else "old_parts_lifetime=480"
        settings += ["table_disk=1", lifetime_setting]
    return f"SETTINGS {', '.join(settings)}"
