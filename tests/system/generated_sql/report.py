"""Formats the history of a script."""

import re

from generated_sql.history import History, State, ViolationError
from generated_sql.script import Script

_ABBREVIATIONS = {
    r"\(p, id, n, tenant, [^)]*\)(.*?) SELECT p, id, n, .*?toUInt64\((\w+)\) AS value.*?"
    r"arrayJoin\((\[.*?\])\).*?numbers\((\d+)\)\)": r"<(p, id) in \3, \4 rows, value=\2>\1",
    r"SELECT p, id, count\(\).*? FROM (.*?) GROUP BY .*?WithNames": r"SELECT <summary> FROM \1",
}


def abbreviate_statements(text: str) -> str:
    for pattern, replacement in _ABBREVIATIONS.items():
        text = re.sub(pattern, replacement, text)
    return text


def list_event_lines(history: History) -> list[tuple[float, str]]:
    return [(time, f"{time:7.3f} == {description}") for time, description in history.events]


def list_answer_lines(history: History) -> list[tuple[float, str]]:
    """Describes how each answer differs from that server's previous one."""
    lines = []
    states: dict[tuple[str, str], State] = {}
    for answer in history.answers:
        state = states.setdefault((answer.server, answer.table), {})
        keys = filter(answer.covers_key, state | answer.state)
        changes = {key: value for key in keys if (value := answer.state.get(key)) != state.get(key)}
        state |= changes
        if changes:
            lines.append((answer.start_time, f"{answer} shows {changes}"))
    return lines


def format_failure(script: Script, history: History, violations: list[ViolationError]) -> str:
    """Returns the script, its faults, and the statements that each violation involves."""
    lines = [str(script), *(line for _, line in list_event_lines(history))]
    lines += [f"VIOLATION {violation}" for violation in violations]
    return abbreviate_statements("\n".join(lines))


def format_history(history: History) -> str:
    """Returns every statement and event, in the order of their start."""
    lines = [(request.start_time, str(request)) for request in history.requests]
    lines += list_event_lines(history) + list_answer_lines(history)
    return "".join(f"{abbreviate_statements(line)}\n" for _, line in sorted(lines))
