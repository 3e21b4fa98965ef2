"""The processes of one run: servers, the proxies between their members, and the native ports."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from generated_sql.deployment import WRITERS
from harness import Cluster, ReservedPort, map_in_parallel
from harness.clickhouse_fleet import Fleet, Server
from harness.haproxy import ConfiguredProxy
from sql_endpoint_support import generate_routing_configuration

LEASE_TTL_SECONDS = 10
# Each begins on the writer with the same index, and moves as a whole.
DATABASES = ("d0", "d1")
# A loopback address on which only the members' proxies listen.
PEER_HOST = "127.0.0.2"
RELAYED_READER = "reader-1"
_SERVER_ARGUMENTS = ("--sql-shutdown-delay", "3s", "--drain-timeout", "50s")


def format_probe_table(database: str) -> str:
    return f"{database}.probe"


@dataclass
class Deployment:
    cluster: Cluster
    servers: dict[str, Server]
    # By server: the proxy through which the other members reach its API and its SQL endpoint.
    peer_proxies: dict[str, ConfiguredProxy]
    native_reader_port: int
    native_writer_ports: dict[str, int]

    def fetch_writer(self, database: str, server: Server) -> Server:
        """Reads the catalog through the member of `server`."""
        [table] = server.member.client.list_catalog(format_probe_table(database))
        return self.servers[table.writers[0]]

    def get_other_writer(self, writer: Server) -> Server:
        [name] = set(WRITERS) - {writer.name}
        return self.servers[name]


def _format_peer_proxy_configuration(proxy: ConfiguredProxy, server: Server) -> str:
    lines = ["defaults", "mode tcp", "retries 0", "timeout connect 60s"]
    lines += ["timeout client 1h", "timeout server 1h"]
    lines += ["frontend probe", f"bind {proxy.port.address}"]
    for port in (server.member.port, server.sql_port):
        lines += [f"listen port_{port.number}", f"bind {PEER_HOST}:{port.number}"]
        lines += [f"server member {port.address}"]
    return "\n".join(["global", "nbthread 1", *lines, ""])


def _create_server(fleet: Fleet, name: str) -> Server:
    sources = [writer for writer in WRITERS if writer != name]
    if name == RELAYED_READER:
        sources = ["reader-0"]
    role_arguments = ["--failover-for", *sources] if name in WRITERS else ["--read-only"]
    server = fleet.create_server(
        name, follow=sources, arguments=[*_SERVER_ARGUMENTS, *role_arguments], has_sql_endpoint=True
    )
    member = server.member
    member.command = [*member.command, "--advertise", f"{PEER_HOST}:{member.port.number}"]
    return server


@contextlib.contextmanager
def start_deployment(cluster: Cluster, reader_count: int) -> Iterator[Deployment]:
    """Two writers follow and replace each other, and the readers follow both or a relay."""
    with contextlib.ExitStack() as stack:

        def create_proxy(name: str) -> ConfiguredProxy:
            directory = cluster.directory / f"{name}-proxy"
            directory.mkdir()
            return stack.enter_context(ConfiguredProxy(directory))

        fleet = stack.enter_context(Fleet(cluster))
        names = [*WRITERS, *(f"reader-{index}" for index in range(reader_count))]
        servers = {name: _create_server(fleet, name) for name in names}
        peer_proxies = {name: create_proxy(name) for name in names}
        for name, proxy in peer_proxies.items():
            proxy.start_with(_format_peer_proxy_configuration(proxy, servers[name]))
        native_proxy = create_proxy("native")
        writer_ports = {
            database: stack.enter_context(contextlib.closing(ReservedPort())).number
            for database in DATABASES
        }
        ports = [native_proxy.port.number, *writer_ports.values()]
        shards = list(map(format_probe_table, DATABASES))
        configuration = generate_routing_configuration(fleet, "clickhouse", shards, ports)
        for server in servers.values():
            server.write_configuration("routing", configuration)
        map_in_parallel(Server.restart_with_member, servers.values())
        native_proxy.start_with(generate_routing_configuration(fleet, "haproxy", shards, ports))
        yield Deployment(cluster, servers, peer_proxies, native_proxy.port.number, writer_ports)
