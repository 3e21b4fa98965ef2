"""ClickHouse servers that keep their tables in a cluster's pool, each through its own member."""

import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from harness.clickhouse import ClickHouse, ClickHouseClient
from harness.cluster import Cluster
from harness.mounts import detach_mount
from harness.process import ReservedPort
from harness.waiting import map_in_parallel


class Server(ClickHouse):
    """A ClickHouse, and the member beside it. The methods of ServerProcess act on ClickHouse."""

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        *,
        follow: Iterable[str] = (),
        arguments: Sequence[str] = (),
        mount_name: str = "mount",
        has_agent: bool = True,
        has_sql_endpoint: bool = False,
        configuration_directories: Sequence[str] = ("config.d", "users.d"),
    ) -> None:
        super().__init__(cluster.directory / f"{name}-clickhouse")
        self.name = name
        self.mount_directory = cluster.directory / f"{name}-{mount_name}"
        self.sql_port = ReservedPort()
        self.endpoint = ClickHouseClient(self.sql_port.url)
        self.member = cluster.create_member(
            name,
            follow=follow,
            arguments=[
                *("--mount", str(self.mount_directory)),
                *(["--clickhouse-url", self.url] if has_agent else []),
                *(["--sql-listen", self.sql_port.address] if has_sql_endpoint else []),
                *arguments,
            ],
        )
        self._cluster = cluster
        self._configuration_directories = configuration_directories

    def __repr__(self) -> str:
        return f"Server({self.name})"

    def restart_with_member(self, *, empty_disk: bool = False, keep_mount: bool = False) -> None:
        """Kills both processes if they are running, and starts them."""
        self.member.kill()
        self.kill()
        if empty_disk:
            self.erase_disk()
        self.member.restart(empty_disk=empty_disk, keep_mount=keep_mount)
        result = self._cluster.run_cli(
            *("clickhouse-config", "--server", self.member.url),
            *("--clickhouse-config", str(self.directory / "config.xml")),
        )
        for directory in self._configuration_directories:
            self.write_configuration("blobpool", result.stdout, directory)
        self.restart()

    def stop_with_member(self) -> None:
        """Kills ClickHouse, and lets the member release its lease."""
        self.kill()
        if self.member.is_running() and (status := self.member.terminate()) != 0:
            raise RuntimeError(f"exit status {status}\n{self.member.format_log_tail()}")

    def close(self) -> None:
        # A thread that waits for a FUSE reply can only be killed once the member has exited.
        self.member.kill()
        super().close()
        detach_mount(self.mount_directory)
        self.sql_port.close()


class Fleet:
    """A context manager that kills its servers on exit, and prints their logs after an error."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.servers: list[Server] = []

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        map_in_parallel(Server.close, self.servers)
        if exception_type and issubclass(exception_type, Exception):
            print(self.format_logs(), file=sys.stderr)

    def create_server(self, name: str, **options: Any) -> Server:
        """Returns a server that is not started. `options` are those of Server."""
        self.servers.append(Server(self.cluster, name, **options))
        return self.servers[-1]

    def start_servers(self, follows: Mapping[str, Sequence[str]], **options: Any) -> list[Server]:
        """Starts one server for each name in `follows`, with those follow rules."""
        servers = [
            self.create_server(name, follow=rules, **options) for name, rules in follows.items()
        ]
        map_in_parallel(Server.restart_with_member, servers)
        return servers

    def start_writers_and_readers(
        self, writer_count: int, reader_count: int, **options: Any
    ) -> tuple[list[Server], list[Server]]:
        """Returns the servers writer-N and reader-N. Every reader follows every writer."""
        writer_names = [f"writer-{index}" for index in range(writer_count)]
        follows: dict[str, list[str]] = {name: [] for name in writer_names}
        follows |= {f"reader-{index}": writer_names for index in range(reader_count)}
        servers = self.start_servers(follows, **options)
        return servers[:writer_count], servers[writer_count:]

    def format_logs(self) -> str:
        return "\n".join(server.format_log_tail() for server in self.servers)
