"""Promotions of the other writer, for all tables or for one group."""

from typing import Literal

from generated_sql.clients import Clients
from generated_sql.deployment import WRITERS
from generated_sql.faults.context import FaultContext
from generated_sql.faults.restarts import restart_members_concurrently
from generated_sql.history import ViolationError


def promote_writer(
    context: FaultContext,
    old_writer_state: Literal["live", "killed", "paused"],
    *,
    restarts_members: bool = False,
) -> None:
    old_name = context.writer
    [new_name] = set(WRITERS) - {old_name}
    old_server, new_server = context.get_server(old_name), context.get_server(new_name)
    groups = [group for group in context.groups if group.writer == old_name]
    arguments = ["promote", "--from", old_name, "--server", new_server.member.url]
    if context.generator.random() < 0.4:
        groups = groups[:1]
        arguments += ["--table", groups[0].definition.get_name("*")]
    pooled_groups = [group for group in groups if not group.definition.is_local]
    restarted_names = []
    if restarts_members:
        restarted_names = context.generator.sample(WRITERS, context.generator.randint(1, 2))
    ends_mount = old_writer_state == "killed" and context.generator.random() < 0.5
    is_planned = old_writer_state == "live"
    with (
        context.disrupt_servers(new_name, is_crash=True, may_fail_selects=not is_planned),
        context.disrupt_servers(old_name, is_crash=True, may_fail_selects=not is_planned),
    ):
        context.record_event(f"{' '.join(arguments)}, whose member is {old_writer_state}")
        clients = Clients(context.deployment)
        for group in pooled_groups:
            group.is_being_promoted = True
            for server in WRITERS if old_writer_state == "live" else [new_name]:
                clients.start_pattern_clients(group, server)
        if old_writer_state == "killed":
            old_server.member.kill()
        elif old_writer_state == "paused":
            old_server.member.pause()
        try:
            with restart_members_concurrently(context, restarted_names, max_delay_seconds=1):
                output = context.run_command(*arguments, "--retry-timeout", "60s")
        finally:
            clients.stop_clients()
        if "restart ClickHouse" in output:
            raise ViolationError("promotion_needs_restart", output)
        for group in pooled_groups:
            group.writer, group.is_being_promoted = new_name, False
        context.record_event(f"{new_name} is promoted")
        if ends_mount:
            old_server.restart_with_member()
        elif old_writer_state == "killed":
            old_server.member.restart(keep_mount=True)
        elif old_writer_state == "paused":
            old_server.member.resume()
    for group in groups:
        if group.definition.is_local and group.definition.storage.database not in output:
            message = f"the output does not name the local table {group.main}: {output}"
            raise ViolationError("unreported_local_table", message)
