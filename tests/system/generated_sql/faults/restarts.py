"""Restarts of a member under its running ClickHouse, which may only pause."""

import random
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from generated_sql.faults.context import FaultContext
from generated_sql.history import History, ViolationError

STATEMENT_SEARCH_SECONDS = 6
# Such as "ALTER TABLE" and "DROP PARTITION".
_STATEMENT_KIND_PATTERN = re.compile(r"((?:[A-Z]+ )+)\S+ ?((?:[A-Z]+\b ?){0,2})")


def restart_repeatedly(context: FaultContext, name: str, generator: random.Random) -> None:
    member = context.get_server(name).member
    for index in range(generator.randint(1, 6)):
        is_terminated = index == 0 and generator.random() < 0.4
        context.record_event(f"restart only the member of {name}, is_terminated={is_terminated}")
        if is_terminated:
            member.terminate()
        # Without the wait, the next kill can interrupt the replay.
        member.restart(keep_mount=True, wait=generator.random() < 0.6)
        context.deployment.sleep(generator.uniform(0, generator.choice([0.15, 0.5])))
    member.wait_until_live()


def restart_member(context: FaultContext) -> None:
    """It is no disruption, so no statement may fail."""
    name = context.choose_server()
    context.check_processes()
    context.check_reader_uploads()
    restart_repeatedly(context, name, context.generator)


@contextmanager
def restart_members_concurrently(
    context: FaultContext, names: list[str], max_delay_seconds: float
) -> Iterator[None]:
    """Restarts each member while the block runs. All are live after it."""

    def restart_after_delay(name: str, generator: random.Random) -> None:
        context.deployment.sleep(max_delay_seconds * generator.random() ** 2)
        restart_repeatedly(context, name, generator)

    generators = [random.Random(context.generator.random()) for _ in names]
    with ThreadPoolExecutor() as executor:
        results = executor.map(restart_after_delay, names, generators)
        yield
        list(results)


def list_running_kinds(history: History, server: str) -> set[str]:
    now = history.get_time()
    matches = (
        _STATEMENT_KIND_PATTERN.match(request.statement)
        for request in history.requests[-100:]
        if request.server == server and request.end_time > now
    )
    return {"".join(match.groups()).strip() for match in matches if match}


def restart_member_in_statements(context: FaultContext) -> None:
    """Each kill interrupts another kind of statement, so the rare kinds are interrupted too."""
    name, history = context.writer, context.deployment.history
    context.check_processes()
    interrupted_kinds: set[str] = set()
    deadline = history.get_time() + STATEMENT_SEARCH_SECONDS
    while history.get_time() < deadline or not interrupted_kinds:
        if kinds := list_running_kinds(history, name) - interrupted_kinds:
            context.record_event(f"restart only the member of {name} during {sorted(kinds)}")
            context.get_server(name).member.restart(keep_mount=True)
            interrupted_kinds |= kinds
        context.deployment.sleep(context.generator.uniform(0, 0.01))


def check_journals(context: FaultContext) -> None:
    """Requires that no member has lost its disk."""
    for member in context.cluster.members:
        if refusal := re.search("mount_journal_refused.*", member.read_log()):
            raise ViolationError("refused_journal", f"{member.name}: {refusal[0]}")
