"""Kills and pauses of ClickHouse and of members."""

from generated_sql.faults.context import FaultContext
from harness import ServerProcess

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
    has_local_tables = any(g.definition.is_local and g.writer == name for g in context.groups)
    with context.disrupt_servers(name, is_crash=True, may_lack_tables=True):
        context.record_event(f"kill the member of {name}, is_disk_lost={is_disk_lost}")
        server.member.kill()
        # ClickHouse runs without its mount for a while.
        context.deployment.sleep(context.generator.uniform(0, 0.3))
        if is_disk_lost:
            server.member.erase_disk()
        server.restart_with_member(empty_disk=is_disk_lost and not has_local_tables)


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
