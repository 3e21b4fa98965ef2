"""Kills and pauses of ClickHouse and of members."""

from generated_sql.deployment import WRITERS
from generated_sql.faults.context import FaultContext
from generated_sql.servers import shorten_drop_delay
from generated_sql.table_group import TableGroup
from harness import ServerProcess, map_in_parallel
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Server

LEASE_TTL_SECONDS = 10
# Longer than the lease, so that the collector fences the member.
LONG_PAUSE_SECONDS = LEASE_TTL_SECONDS + 4


def kill_clickhouse(context: FaultContext) -> None:
    name = context.choose_server()
    with context.disrupt_servers(name, is_crash=True):
        context.record_event(f"kill the ClickHouse of {name}")
        context.deployment.servers[name].restart()


def kill_member(context: FaultContext, *, is_disk_lost: bool = False) -> None:
    name = context.choose_server()
    server = context.get_server(name)
    context.check_reader_uploads()
    has_local_tables = any(g.definition.is_local and g.writer == name for g in context.groups)
    with context.disrupt_servers(name, is_crash=True):
        context.record_event(f"kill the member of {name}, is_disk_lost={is_disk_lost}")
        server.member.kill()
        # ClickHouse runs without its mount for a while.
        context.deployment.sleep(context.generator.uniform(0, 0.3))
        if is_disk_lost:
            server.member.erase_disk()
        server.restart_with_member(
            empty_disk=is_disk_lost and not has_local_tables,
            keep_mount=context.generator.random() < 0.3,
        )


def kill_writers(context: FaultContext, *, has_default_drop_delay: bool) -> None:
    """Ends every script, so that the final comparison sees only what is durable."""
    names = sorted({group.writer for group in context.groups})
    if has_default_drop_delay:
        # A former writer has dropped tables too, which check_reclamation() would find.
        names = list(WRITERS)
        for name in names:
            shorten_drop_delay(context.get_server(name))
    with context.disrupt_servers(*names, is_crash=True):
        context.record_event("kill the writers")
        map_in_parallel(Server.restart_with_member, map(context.get_server, names))


def create_tables_after_member_restart(
    context: FaultContext, groups: list[TableGroup], *, keep_mount: bool
) -> None:
    """ClickHouse writes to a resumed mount. If it has ended, writes may fail, but none is lost."""
    server = context.get_server(groups[0].writer)
    if keep_mount:
        context.record_event(f"restart only the member of {server.name}, which resumes its mount")
        server.member.restart(keep_mount=True)
        map_in_parallel(TableGroup.create_tables, groups)
        return
    with context.disrupt_servers(server.name, is_crash=True):
        context.record_event(f"restart only the member of {server.name}")
        server.member.restart()
        try:
            for group in groups:
                group.try_statement(group.definition.format_create_database())
                context.write_probe_table(group)
        except ClickHouseError:
            server.restart()
        map_in_parallel(TableGroup.create_tables, groups)
        server.restart()


def pause_process(context: FaultContext, process: ServerProcess, seconds: float) -> None:
    context.check_processes()
    context.record_event(f"pause {process.log_path.stem} for {seconds:.1f} s")
    process.pause()
    context.deployment.sleep(seconds)
    process.resume()
    context.record_event(f"resume {process.log_path.stem}")


def pause_clickhouse(context: FaultContext) -> None:
    server = context.deployment.servers[context.choose_server()]
    pause_process(context, server, context.generator.uniform(1.5, 2.5))


def pause_member(context: FaultContext) -> None:
    member = context.get_server(context.choose_server()).member
    pause_process(context, member, context.generator.uniform(0.2, 1.5))


def pause_member_past_lease(context: FaultContext) -> None:
    name = context.choose_server()
    with context.disrupt_servers(name):
        pause_process(context, context.get_server(name).member, LONG_PAUSE_SECONDS)
