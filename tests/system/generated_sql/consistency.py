"""Checks that each answer is a state that its table had, and that no server goes back.

The operations on one key never overlap, so each key has a sequence of versions. A cut selects one
version of each key. An answer is valid if it equals a cut that
- has no operation that started after the answer,
- has all or none of each atomic operation,
- has each operation that ended before one of the cut's operations started,
- on the writer, has each operation that ended before the query started, and
- includes the cut of each answer of that server that ended before the query started.
All but the first are lower bounds, so advancing the keys to a fixed point finds the least such cut.
"""

import math
from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

from generated_sql.deployment import READER
from generated_sql.history import Answer, History, Key, Operation, Value, ViolationError

MAX_REPORTED_VERSION_COUNT = 6


class Version(NamedTuple):
    values: set[Value]
    operation: Operation


class LowerBound(NamedTuple):
    """The least version of a key, and the check that an older version would violate."""

    version_index: int = 0
    check: str = "unknown_state"
    cause: object = None


Cut = defaultdict[Key, LowerBound]
_INITIAL_VERSION = Version({None}, Operation(-math.inf, -math.inf, "initial state", {}))


class TableChecker:
    def __init__(self, table: str, operations: list[Operation]) -> None:
        self._versions: dict[Key, list[Version]] = defaultdict(lambda: [_INITIAL_VERSION])
        # Each operation, with the index of the last version that it gave each key.
        self._effects: list[tuple[Operation, dict[Key, int]]] = []
        for operation in sorted(operations, key=lambda operation: operation.start_time):
            indexes = {}
            for key, value in operation.changes.items():
                if key.table == table:
                    if key in operation.intermediate_values:
                        values = operation.intermediate_values[key]
                        self._versions[key].append(Version(values, operation))
                    indexes[key] = len(self._versions[key])
                    self._versions[key].append(Version({value}, operation))
            if indexes:
                self._effects.append((operation, indexes))

    def advance_cut(self, cut: Cut, answer: Answer) -> None:
        """Advances `cut` to the least valid cut that equals `answer`, or raises."""
        if hidden_keys := [key for key in answer.state if not answer.covers_key(key)]:
            raise ViolationError("row_policy", f"the policy hides keys={hidden_keys[:3]}\n{answer}")
        keys = [key for key in {**self._versions, **answer.state} if answer.covers_key(key)]
        while True:
            for key in keys:
                self._advance_key(cut, key, answer)
            if not self._apply_lower_bounds(cut, answer):
                break
        for key, bound in cut.items():
            if bound.version_index and bound.check != "went_back":
                cut[key] = LowerBound(bound.version_index, "went_back", answer)

    def _advance_key(self, cut: Cut, key: Key, answer: Answer) -> None:
        versions, value, bound = self._versions[key], answer.state.get(key), cut[key]
        for index in range(bound.version_index, len(versions)):
            values, operation = versions[index]
            if operation.is_memory_only and answer.server == READER and index > bound.version_index:
                continue
            if value in values and operation.start_time <= answer.end_time:
                if index > bound.version_index:
                    cut[key] = LowerBound(index)
                return
        is_older = any(value in version.values for version in versions[: bound.version_index])
        lines = [f"{key} is {value or 'absent'} in", str(answer)]
        if is_older:
            lines += ["A later version is required by", str(bound.cause)]
        started = [item for item in versions[1:] if item.operation.start_time <= answer.end_time]
        lines.append("The versions of that key:")
        lines += [f"{item.operation} => {item.values}" for item in started][
            -MAX_REPORTED_VERSION_COUNT:
        ]
        raise ViolationError(bound.check if is_older else "unknown_state", "\n".join(lines))

    def _apply_lower_bounds(self, cut: Cut, answer: Answer) -> bool:
        """Returns whether `cut` has changed."""
        newest_operation = max(
            (self._versions[key][bound.version_index].operation for key, bound in cut.items()),
            key=lambda operation: operation.start_time,
            default=_INITIAL_VERSION.operation,
        )
        has_changed = False
        for operation, indexes in self._effects:
            missing_keys = [key for key, index in indexes.items() if cut[key].version_index < index]
            reason: tuple[str, object]
            if answer.is_from_writer and operation.end_time < answer.start_time:
                reason = "lost_statement", operation
            elif operation.is_atomic and len(missing_keys) < len(indexes):
                reason = "partial_statement", operation
            elif operation.end_time < newest_operation.start_time:
                reason = "reordered_statements", newest_operation
            else:
                continue
            for key in missing_keys:
                cut[key] = LowerBound(indexes[key], *reason)
                has_changed = True
        return has_changed


def find_staleness(history: History, answer: Answer, time: float) -> str | None:
    """Describes why `answer` lacks an operation that ended before `time`."""
    operations = [replace(operation, is_atomic=False) for operation in history.operations]
    try:
        TableChecker(answer.table, operations).advance_cut(
            defaultdict(LowerBound), replace(answer, start_time=time, is_from_writer=True)
        )
    except ViolationError as violation:
        return f"{answer.server} is stale: {violation}"
    return None


def check_insert_order(history: History) -> None:
    """All servers see concurrent inserts in one order, or the writer never had some answer."""
    operations_by_key: dict[Key, list[Operation]] = defaultdict(list)
    for operation in history.operations:
        for key in operation.changes:
            operations_by_key[key].append(operation)
    keys_by_table = defaultdict(list)
    for key, (first, *_) in operations_by_key.items():
        if first.changes[key] and not first.intermediate_values:
            keys_by_table[key.table].append(key)
    # By (A, B), an answer that has A, and lacks B although nothing can have removed it.
    witnesses: dict[tuple[Key, Key], Answer] = {}
    for answer in history.answers:
        for key in keys_by_table[answer.table]:
            started_count = sum(
                item.start_time <= answer.end_time for item in operations_by_key[key]
            )
            if started_count == 1 and key not in answer.state and answer.covers_key(key):
                witnesses |= {(present_key, key): answer for present_key in answer.state}
    for (first_key, second_key), answer in witnesses.items():
        if other_answer := witnesses.get((second_key, first_key)):
            message = f"{first_key} precedes {second_key} in\n{answer}\nbut follows it in"
            raise ViolationError("divergent_order", f"{message}\n{other_answer}")


def check_answers(history: History) -> None:
    tables = {answer.table for answer in history.answers}
    checkers = {table: TableChecker(table, history.operations) for table in tables}
    cuts: dict[tuple[str, str], Cut] = defaultdict(lambda: defaultdict(LowerBound))
    # By the answer's index. Such a cut bounds only the queries that start after its end.
    running_cuts: dict[int, Cut] = {}
    events = [(answer.start_time, False, index) for index, answer in enumerate(history.answers)]
    events += [(answer.end_time, True, index) for index, answer in enumerate(history.answers)]
    for _, is_end, index in sorted(events):
        answer = history.answers[index]
        cut = cuts[answer.server, answer.table]
        if is_end:
            for key, bound in running_cuts.pop(index).items():
                if bound.version_index > cut[key].version_index:
                    cut[key] = bound
        else:
            running_cuts[index] = cut.copy()
            checkers[answer.table].advance_cut(running_cuts[index], answer)
