"""Real ClickHouse, embedded in a Node.js process by the npm package chdb."""

import json
import subprocess
from pathlib import Path
from typing import Any, Literal

from harness.process import ROOT_DIRECTORY, make_environment
from harness.s3_endpoint import S3Endpoint

SCRIPT_DIRECTORY = ROOT_DIRECTORY / "tests/system/clickhouse"
CHDB_DIRECTORY = SCRIPT_DIRECTORY / "node_modules/chdb"

DEFAULT_UPLOAD_THREAD_COUNT = 100

DiskType = Literal["s3", "s3_plain_rewritable"]


class ClickHouseError(Exception):
    """A statement failed."""


class ClickHouse:
    """A context manager for one server, whose local state in `directory` survives a restart.

    `upload_thread_count` bounds its concurrent PUTs.
    """

    def __init__(
        self, directory: Path, upload_thread_count: int = DEFAULT_UPLOAD_THREAD_COUNT
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "config.xml").write_text(
            "<clickhouse><send_crash_reports><enabled>false</enabled></send_crash_reports>"
            f"<threadpool_writer_pool_size>{upload_thread_count}</threadpool_writer_pool_size>"
            "</clickhouse>"
        )
        self._directory = directory
        self._process = self._start_process()

    def __enter__(self) -> "ClickHouse":
        self.run_query("CREATE DATABASE IF NOT EXISTS db")
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._kill_process()

    def restart(self) -> None:
        """Kills the process and starts another."""
        self._kill_process()
        self._process = self._start_process()

    def run_query(self, statement: str) -> list[list[Any]]:
        """Returns the rows."""
        return [json.loads(line) for line in self._exchange(statement)["output"].splitlines()]

    def time_query(self, statement: str) -> float:
        """Returns the statement's duration in seconds."""
        return float(self._exchange(statement)["seconds"])

    def create_table(
        self,
        table: str,
        columns: str,
        endpoint: S3Endpoint,
        path: str,
        disk_type: DiskType,
        *,
        is_read_only: bool = False,
    ) -> None:
        """Creates a MergeTree table that is ordered by `id`, at `path`, which is BUCKET/PREFIX."""
        settings = [
            f"disk=disk(type={disk_type}, endpoint='{endpoint.url}/{path}/', region='us-east-1',"
            f" readonly={int(is_read_only)}, use_environment_credentials=0,"
            f" access_key_id='{endpoint.access_key}', secret_access_key='{endpoint.secret_key}')"
        ]
        if disk_type == "s3_plain_rewritable":
            # A reader may still use a part that the writer has merged away.
            lifetime_setting = (
                "refresh_parts_interval=1" if is_read_only else "old_parts_lifetime=480"
            )
            settings += ["table_disk=1", lifetime_setting]
        engine = f"ENGINE=MergeTree ORDER BY id SETTINGS {', '.join(settings)}"
        self.run_query(f"CREATE TABLE {table} ({columns}) {engine}")

    def _exchange(self, statement: str) -> dict[str, Any]:
        assert self._process.stdin and self._process.stdout
        print(json.dumps(statement), file=self._process.stdin, flush=True)
        if not (line := self._process.stdout.readline()):
            raise RuntimeError(f"ClickHouse has exited: {(self._directory / 'log').read_text()}")
        reply: dict[str, Any] = json.loads(line)
        if "error" in reply:
            raise ClickHouseError(reply["error"])
        return reply

    def _start_process(self) -> subprocess.Popen[str]:
        arguments = [
            SCRIPT_DIRECTORY / "session.js",
            self._directory / "state",
            self._directory / "config.xml",
        ]
        with (self._directory / "log").open("a") as log:
            return subprocess.Popen(
                ["node", *arguments],
                cwd=self._directory,
                env=make_environment({}),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )

    def _kill_process(self) -> None:
        with self._process:
            self._process.kill()
