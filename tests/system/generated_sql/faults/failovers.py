"""Automatic failovers, after each of which the old writer returns."""

import signal
from typing import Literal

from generated_sql.deployment import MAX_RECOVERY_SECONDS, WRITERS
from generated_sql.faults.context import FaultContext
from generated_sql.faults.restarts import restart_repeatedly
from generated_sql.history import ViolationError
from harness import ServerProcess

Cause = Literal["pause_machine", "kill_machine", "kill_clickhouse", "kill_member"]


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
        context.deployment.wait_until(
            "failover",
            lambda: [
                table
                for group in groups
                if not new.member.is_ready(f"write={(table := group.find_existing_table())}")
            ],
            MAX_RECOVERY_SECONDS,
        )
        for group in groups:
            group.writer, group.is_being_promoted = new.name, False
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
