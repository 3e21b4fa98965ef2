"""Real ClickHouse: the embedded build of the npm package chdb, behind its HTTP interface."""

import json
import platform
import shutil
import sys
from pathlib import Path
from typing import Any, Literal

import urllib3

from harness.process import ROOT_DIRECTORY, ServerProcess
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
_USERS_CONFIGURATION = """<clickhouse>
  <profiles><default/></profiles>
  <users><default>
    <password/><profile>default</profile><access_management>1</access_management>
  </default></users>
</clickhouse>
"""

DiskType = Literal["s3", "s3_plain_rewritable"]


class ClickHouseError(Exception):
    """A statement has failed, or the server has not answered."""


class ClickHouseClient:
    """Thread-safe."""

    def __init__(self, url: str, headers: dict[str, str] | None = None) -> None:
        self.url = url
        self._connections = urllib3.PoolManager(maxsize=64, headers=headers)

    def run_query(self, statement: str, timeout: float = 300) -> list[list[Any]]:
        """Returns the rows."""
        try:
            response = self._connections.request(
                "POST",
                f"{self.url}/?default_format=JSONCompactEachRow",
                body=statement.encode(),
                retries=False,
                timeout=timeout,
            )
        except urllib3.exceptions.HTTPError as error:
            raise ClickHouseError(f"no answer to {statement[:200]!r}: {error}") from None
        if response.status != 200:
            message = response.data.decode(errors="replace").strip()
            raise ClickHouseError(f"{message} statement={statement[:200]!r}")
        return [json.loads(line) for line in response.data.splitlines()]

    def fetch_value(self, query: str) -> Any:
        [[value]] = self.run_query(query)
        return value


class ClickHouse(ServerProcess, ClickHouseClient):
    """One server, whose local state in `directory` survives a restart.

    As a context manager, it starts the server and finally kills it.
    """

    def __init__(self, directory: Path) -> None:
        ServerProcess.__init__(self, directory.with_name(f"{directory.name}.log"))
        ClickHouseClient.__init__(self, self.url)
        self.directory = directory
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
        ]

    def __enter__(self) -> "ClickHouse":
        self.restart()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def write_configuration(self, name: str, document: str, directory: str = "config.d") -> None:
        """Writes `directory`/`name`.xml, which applies to the next start."""
        (self.directory / directory / f"{name}.xml").write_text(document)

    def erase_disk(self) -> None:
        shutil.rmtree(self.directory / "state", ignore_errors=True)

    def restart(self) -> None:
        """Kills the process if it is running, starts it, and waits until its tables are loaded."""
        self.kill()
        self.start()
        self.wait_until_listening(self.start_timeout)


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
