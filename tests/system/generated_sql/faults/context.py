"""The arguments of one fault, and the recovery that must follow it."""

import errno
import random
import re
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from generated_sql.clients import fetch_answer, list_servers, list_sources
from generated_sql.consistency import find_staleness
from generated_sql.deployment import MAX_RECOVERY_SECONDS, READER, Deployment
from generated_sql.history import ViolationError
from generated_sql.metrics import fetch_counter, fetch_problem_kinds
from generated_sql.table_group import TableGroup
from harness import Cluster, ServerProcess
from harness.clickhouse_fleet import Server

# A stopped member pins nothing, and restarts can outlast the scripts' grace window of 1 s. A part
# that still has a ref gives another error.
_COLLECTED_PART_PATTERN = re.compile(r"mount_resumed(?s:.*)mount_read_failed.* has no part=")
_FOLLOWER_UUID_PREFIX = "b10b9001-"


def find_directory_in_doubt(server: Server) -> Path | None:
    """The mount refuses to list such a table before the agent's next poll reports it."""
    for directory in server.mount_directory.glob(".clickhouse/store/*/*"):
        try:
            list(directory.iterdir())
        except OSError as error:
            if error.errno == errno.EAGAIN:
                return directory
    return None


@dataclass
class FaultContext:
    deployment: Deployment
    # None on a local disk.
    optional_cluster: Cluster | None
    groups: list[TableGroup]
    generator: random.Random

    @property
    def cluster(self) -> Cluster:
        assert self.optional_cluster
        return self.optional_cluster

    @property
    def writer(self) -> str:
        return self.groups[0].writer

    def get_server(self, name: str) -> Server:
        server = self.deployment.servers[name]
        assert isinstance(server, Server)
        return server

    def choose_server(self) -> str:
        return self.generator.choice([self.writer, self.writer, *self.deployment.servers])

    def record_event(self, description: str) -> None:
        self.deployment.history.record_event(description)

    def run_command(self, *arguments: str) -> str:
        """Runs `blobpool`, which must succeed, and returns its output."""
        result = self.cluster.run_cli(*arguments, check=False)
        if result.returncode != 0:
            raise ViolationError("failed_command", f"{' '.join(arguments)}: {result.stderr}")
        return result.stdout + result.stderr

    @contextmanager
    def disrupt_servers(self, *servers: str, **properties: bool) -> Iterator[None]:
        """Lets statements on `servers` fail, until they have recovered after the block."""
        self.check_processes()
        with self.deployment.record_disruption(*servers, **properties) as disruption:
            members = [
                self.get_server(name).member for name in servers if not disruption.may_fail_selects
            ]
            log_sizes = [len(member.read_log()) for member in members]
            yield
            self.record_event("the fault has ended")
            check = partial(self._find_unmet_condition, self.deployment.history.get_time())
            self.deployment.wait_until(
                "recovery",
                lambda: next(filter(None, map(check, servers)), None),
                MAX_RECOVERY_SECONDS,
            )
            for member, log_size in zip(members, log_sizes, strict=True):
                if _COLLECTED_PART_PATTERN.search(member.read_log(), log_size):
                    disruption.may_fail_selects = True
        self.record_event(f"recovered: {', '.join(servers)}")

    def check_processes(self) -> None:
        """No process may end by itself."""
        members = self.cluster.members if self.optional_cluster else []
        processes: list[ServerProcess] = [*members, *self.deployment.servers.values()]
        for process in processes:
            if not process.is_running():
                raise ViolationError("process_exit", process.format_log_tail(5))

    def check_reader_uploads(self) -> None:
        """The reader creates no blob. It may only complete the PUT of one that a head carries."""
        if blob_count := fetch_counter(self.get_server(READER).member, "uploaded_blobs"):
            raise ViolationError("reader_upload", f"the reader has uploaded {blob_count:.0f} blobs")

    def _list_undemoted_views(self, server: str) -> list[list[str]]:
        """A former writer's own view can have the current rows before its exchange has begun."""
        names = [
            group.definition.get_name("copy")
            for group in self.groups
            if group.definition.materialized_view == "inner"
            and server not in (group.writer, READER)
            and not (group.definition.is_local or group.is_refused)
        ]
        query = (
            f"SELECT name FROM system.tables WHERE database || '.' || name IN {names}"
            f" AND NOT startsWith(toString(uuid), '{_FOLLOWER_UUID_PREFIX}')"
        )
        return self.deployment.send_statement(server, query) if names else []

    def _find_unmet_condition(self, fault_end_time: float, server: str) -> str | None:
        """A server has recovered when its member is live, it is current, and it can write."""
        self.check_processes()
        if self.optional_cluster:
            status = self.get_server(server).member.poll_status()
            if not status or status.state != "live":
                return f"the member of {server} is not live"
            # An absent or empty table can equal both its current state and one from before a lapse.
            if status.lease_lapse_count and not self.get_server(server).member.is_ready("read"):
                return f"{server} is not ready for reads after its lapse"
            if directory := find_directory_in_doubt(self.get_server(server)):
                return f"{server} has directory={directory} in doubt"
            if "clickhouse_table_in_doubt" in fetch_problem_kinds(self.get_server(server).member):
                return f"{server} has a table in doubt"
            if views := self._list_undemoted_views(server):
                return f"{server} has not replaced its writable views {views}"
        for group in self.groups:
            for table, source in (
                list_sources(group, server) if server in list_servers(group) else []
            ):
                answer = fetch_answer(group, server, table, source)
                if answer.is_table_unknown:
                    return f"{server} lacks {source}"
                if staleness := find_staleness(self.deployment.history, answer, fault_end_time):
                    return staleness
        for group in self.groups:
            if group.writer == server and not group.definition.is_local:
                self.write_probe_table(group)
                break
        return None

    def write_probe_table(self, group: TableGroup) -> None:
        table = group.definition.get_name(f"probe_{next(group.ids)}")
        for statement in [
            f"CREATE TABLE {table} (id UInt8) ENGINE = MergeTree ORDER BY id",
            f"INSERT INTO {table} VALUES (1)",
        ]:
            self.deployment.send_statement(group.writer, statement)
