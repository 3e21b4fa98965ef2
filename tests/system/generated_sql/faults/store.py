"""Faults of the store."""

from collections.abc import Iterator
from contextlib import contextmanager

from generated_sql.availability import MAX_OUTAGE_WAIT_SECONDS
from generated_sql.deployment import MAX_RECOVERY_SECONDS
from generated_sql.faults.context import FaultContext
from generated_sql.history import Interval

OUTAGE_SECONDS = MAX_OUTAGE_WAIT_SECONDS + 5


@contextmanager
def inject_rule(context: FaultContext, kind: str, **rule: object) -> Iterator[None]:
    """Enters the block once the rule has affected a request."""
    emulator = context.cluster.emulator
    context.record_event(f"store fault {kind} {rule}")
    rule_id = emulator.add_fault(kind, **rule)

    def find_unmet_condition() -> str | None:
        affected_count = emulator.request_admin("GET", f"faults/{rule_id}")["affected_count"]
        return None if affected_count else f"kind={kind} rule={rule} has affected no request"

    context.deployment.wait_until("fault_not_fired", find_unmet_condition, MAX_RECOVERY_SECONDS)
    yield
    emulator.remove_fault(rule_id)


def stall_puts(context: FaultContext) -> None:
    """A short fault, which must fail no statement."""
    rule = {"operations": ["put"], "access_key": context.writer, "max_count": 2}
    with inject_rule(context, "stall", delay_seconds=0.8, **rule):
        context.deployment.sleep(1.5)


def refuse_puts(context: FaultContext) -> None:
    with (
        context.disrupt_servers(context.writer),
        inject_rule(context, "throttle", operations=["put"], access_key=context.writer),
    ):
        context.deployment.sleep(context.generator.choice([1, 3, 9]))


def refuse_puts_and_kill(context: FaultContext) -> None:
    """Loses whatever the writer acknowledges before it is in the bucket."""
    name = context.writer
    server = context.get_server(name)
    with context.disrupt_servers(name, is_crash=True):
        with inject_rule(context, "throttle", operations=["put"], access_key=name):
            context.deployment.sleep(context.generator.choice([0.2, 0.5, 1, 1.5, 9]))
            context.record_event(f"kill the member of {name}")
            server.member.kill()
        server.restart_with_member()


def lose_replies(context: FaultContext) -> None:
    with (
        context.disrupt_servers(*context.deployment.servers),
        inject_rule(context, "lost_reply", probability=0.4, applied_probability=0.5),
    ):
        context.deployment.sleep(2)


def throttle_store(context: FaultContext) -> None:
    with (
        context.disrupt_servers(*context.deployment.servers),
        inject_rule(context, "throttle", probability=0.8),
    ):
        context.deployment.sleep(context.generator.choice([3, 3, 10, 40]))


def interrupt_store(context: FaultContext) -> None:
    history = context.deployment.history
    kind = context.generator.choice(["throttle", "error"])
    with context.disrupt_servers(*context.deployment.servers), inject_rule(context, kind):
        start_time = history.get_time()
        context.deployment.sleep(OUTAGE_SECONDS)
        history.outages.append(Interval(start_time, history.get_time()))
