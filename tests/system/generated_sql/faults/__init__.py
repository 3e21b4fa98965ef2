"""The kinds of fault. Each function returns when every server has recovered."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from generated_sql.faults import processes, restarts, store
from generated_sql.faults.context import FaultContext
from generated_sql.faults.failovers import fail_writer
from generated_sql.faults.promotions import promote_writer
from generated_sql.faults.repacking import repack_part
from generated_sql.faults.restores import restore_replaced_table, restore_snapshot


class FaultKind(NamedTuple):
    function: Callable[[FaultContext], None]
    # The faults that last longer than a lease have low weights.
    weight: int


FAULTS = {
    "kill_clickhouse": FaultKind(processes.kill_clickhouse, 5),
    "kill_member": FaultKind(processes.kill_member, 5),
    "restart_member": FaultKind(restarts.restart_member, 6),
    "lose_disk": FaultKind(partial(processes.kill_member, is_disk_lost=True), 1),
    "pause_clickhouse": FaultKind(processes.pause_clickhouse, 4),
    "pause_member": FaultKind(processes.pause_member, 2),
    "pause_member_past_lease": FaultKind(processes.pause_member_past_lease, 1),
    "stall_puts": FaultKind(store.stall_puts, 3),
    "refuse_puts": FaultKind(store.refuse_puts, 3),
    "refuse_puts_and_kill": FaultKind(store.refuse_puts_and_kill, 5),
    "lose_replies": FaultKind(store.lose_replies, 2),
    "throttle_store": FaultKind(store.throttle_store, 1),
    "outage": FaultKind(store.interrupt_store, 2),
    "promote_from_live_writer": FaultKind(partial(promote_writer, old_writer_state="live"), 5),
    "promote_from_killed_writer": FaultKind(partial(promote_writer, old_writer_state="killed"), 1),
    "promote_from_paused_writer": FaultKind(partial(promote_writer, old_writer_state="paused"), 1),
    "repack": FaultKind(repack_part, 1),
    "restore_snapshot": FaultKind(restore_snapshot, 3),
    "failover_after_pause": FaultKind(partial(fail_writer, cause="pause_machine"), 2),
    "failover_after_kill": FaultKind(partial(fail_writer, cause="kill_machine"), 2),
    "failover_of_clickhouse": FaultKind(partial(fail_writer, cause="kill_clickhouse"), 1),
    "failover_interrupted": FaultKind(
        partial(fail_writer, cause="kill_machine", kills_successor=True), 2
    ),
    "failover_of_member": FaultKind(partial(fail_writer, cause="kill_member"), 2),
    "restart_member_in_statements": FaultKind(restarts.restart_member_in_statements, 3),
    "restart_members_in_promotion": FaultKind(
        partial(promote_writer, old_writer_state="live", restarts_members=True), 3
    ),
    "restart_member_in_restore": FaultKind(partial(restore_snapshot, restarts_member=True), 2),
    "restore_replaced_table": FaultKind(restore_replaced_table, 1),
}
LOCAL_DISK_FAULTS = ("kill_clickhouse", "pause_clickhouse")
