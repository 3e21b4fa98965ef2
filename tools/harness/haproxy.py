"""HAProxy in front of a fleet's servers."""

import re
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

from harness.clickhouse import ClickHouseClient
from harness.clickhouse_fleet import Server
from harness.process import ROOT_DIRECTORY, ReservedPort, ServerProcess
from harness.waiting import wait_until

HAPROXY = Path(shutil.which("haproxy") or "/usr/sbin/haproxy")

# A server's own section, or its line in another.
_SERVER_ENTRY = re.compile(r"^listen (db\d)\n(?:  .*\n)+|^  server (db\d)\b.*\n", re.MULTILINE)


def _expand_entry(entry: re.Match[str], servers: Sequence[Server]) -> str:
    """Repeats an entry of db1 for each of `servers`, and removes any other."""
    return "".join(
        entry[0]
        .replace("db1:8123", server.port.address)
        .replace("db1 port 7070", f"127.0.0.1 port {server.member.port.number}")
        .replace("db1", f"server-{server.name}")
        for server in servers
        if "db1" in entry.groups()
    )


class ConfiguredProxy(ServerProcess):
    """A context manager. Its configuration must listen on `port`."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory / "haproxy.log")
        self.configuration_path = directory / "haproxy.cfg"
        self.command = [HAPROXY, "-db", "-n", "4000", "-f", self.configuration_path]

    def __enter__(self) -> "ConfiguredProxy":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start_with(self, configuration: str) -> None:
        self.configuration_path.write_text(configuration)
        self.start()
        self.wait_until_listening()


class HAProxy(ServerProcess):
    """A context manager with packaging/haproxy.cfg.

    `writer` reaches the writer of `table`, and `reader` any ready server.
    """

    def __init__(self, servers: Sequence[Server], table: str) -> None:
        super().__init__(servers[0].directory.with_name("haproxy.log"))
        # The path of a Unix socket is limited to 107 bytes.
        self._directory = tempfile.TemporaryDirectory(prefix="haproxy-")
        self._server_count = len(servers)
        self._reader_port = ReservedPort()
        self._closed_port = ReservedPort()
        self.writer = ClickHouseClient(self.url)
        self.reader = ClickHouseClient(self._reader_port.url)
        template = (ROOT_DIRECTORY / "packaging/haproxy.cfg").read_text()
        configuration_path = Path(self._directory.name, "haproxy.cfg")
        configuration_path.write_text(
            _SERVER_ENTRY.sub(lambda entry: _expand_entry(entry, servers), template)
            .replace("bind :9123", f"bind {self.port.address}")
            .replace("bind :9124", f"bind {self._reader_port.address}")
            .replace("127.0.0.1:9125", self._closed_port.address)
            .replace("default.events", table)
            .replace("/run/haproxy", self._directory.name)
        )
        self.command = [HAPROXY, "-db", "-n", "4000", "-f", configuration_path]

    def __enter__(self) -> "HAProxy":
        self.start()
        self.wait_until_listening()
        # Every server counts as ready until its first check.
        wait_until(
            lambda: self.read_log().count("Server writer/") >= self._server_count - 1,
            "HAProxy has checked its servers",
        )
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
        self._reader_port.close()
        self._closed_port.close()
        self._directory.cleanup()
