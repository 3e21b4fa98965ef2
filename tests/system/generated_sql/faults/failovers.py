"""Automatic failovers, after each of which the old writer returns."""

import signal
from typing import Literal

from generated_sql.deployment import MAX_RECOVERY_SECONDS, WRITERS
from generated_sql.faults.context import FaultContext
from generated_sql.faults.restarts import restart_repeatedly
from generated_sql.history import ViolationError
from generated_sql.table_group import TableGroup
from harness import ServerProcess
from harness.clickhouse_fleet import Server

Cause = Literal["pause_machine", "kill_machine", "kill_clickhouse", "kill_member"]


def redirect_clients(context: FaultContext, groups: list[TableGroup], server: Server) -> None:
    """Writes to `server` once a table of each group is ready, and waits for the other tables."""

    def list_pending_tables(count_per_group: int | None) -> list[str]:
        pending_tables = []
        for group in groups:
            for table in group.list_existing_tables()[:count_per_group] or [group.twin]:
                if not server.member.is_ready(f"write={table}"):
                    pending_tables.append(table)
                elif group.writer == server.name:
                    group.ready_tables.add(table)
        return pending_tables

    deadline = context.deployment.history.get_time() + MAX_RECOVERY_SECONDS
    context.deployment.wait_until("failover", lambda: list_pending_tables(1), MAX_RECOVERY_SECONDS)
    for group in groups:
        group.writer = server.name
    # Until it is ready, a table is the follower's, which may be stale.
    timeout = deadline - context.deployment.history.get_time()
    context.deployment.wait_until("failover", lambda: list_pending_tables(None), timeout)
    for group in groups:
        group.is_being_promoted = False
        group.ready_tables.clear()


def fail_writer(context: FaultContext, cause: Cause, *, kills_successor: bool = False) -> None:
    """With "kill_member", the successor's member restarts too, and neither ClickHouse does."""
    [new_name] = set(WRITERS) - {context.writer}
    old, new = context.get_server(context.writer), context.get_server(new_name)
    groups = [g for g in context.groups if g.writer == old.name and not g.definition.is_local]
    if not groups:
        return
    old.member.wait_for_successor()
    start_count = new.member.read_log().count("failover_started")
    with (
        context.disrupt_servers(new.name, is_crash=True),
        context.disrupt_servers(old.name, is_crash=True),
    ):
        context.record_event(f"{cause} of {old.name}")
        for group in groups:
            group.is_being_promoted = True
        processes: list[ServerProcess] = [old.member] * (cause != "kill_clickhouse")
        for process in processes + [old] * (cause != "kill_member"):
            process.send_signal(signal.SIGSTOP if cause == "pause_machine" else signal.SIGKILL)
        if kills_successor or cause == "kill_member":
            context.deployment.wait_until(
                "failover", lambda: new.member.read_log().count("failover_started") == start_count
            )
            context.deployment.sleep(context.generator.uniform(0, 0.6))
        if cause == "kill_member":
            restart_repeatedly(context, new.name, context.generator)
        elif kills_successor:
            context.record_event(f"kill {new.name} during the failover")
            context.generator.choice([new.restart, new.restart_with_member])()
        redirect_clients(context, groups, new)
        context.record_event(f"{new.name} is the writer, and {old.name} returns")
        if cause == "pause_machine":
            old.member.resume()
            old.resume()
        elif cause == "kill_member":
            old.member.restart(keep_mount=True)
            restart_repeatedly(context, old.name, context.generator)
        else:
            old.restart() if cause == "kill_clickhouse" else old.restart_with_member()
            context.deployment.wait_until(
                "recovery", lambda: not old.member.is_ready("read"), MAX_RECOVERY_SECONDS
            )
        if tables := [g.main for g in groups if old.member.is_ready(f"write={g.main}")]:
            raise ViolationError("two_writers", f"{old.name} is ready to write {tables}")
