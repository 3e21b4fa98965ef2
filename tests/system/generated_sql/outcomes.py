"""What a local disk guarantees about each kind of statement, when it succeeds and when it fails."""

from enum import Enum, auto

from generated_sql.history import Operation, State, ViolationError


class Guarantee(Enum):
    # Queries see it whole or not at all, after a crash too.
    ATOMIC = auto()
    # An insert with a materialized view: it is atomic in each table.
    PER_TABLE = auto()
    # It renames several parts under one lock. Only a crash can interrupt that, and it removes no
    # row until it has added all of its rows.
    ATOMIC_UNLESS_CRASHED = auto()
    # A mutation: queries see it part by part, but it is completed once it has been registered.
    EVENTUALLY_WHOLE = auto()
    # Each part commits separately.
    PER_PART = auto()

    @property
    def is_atomic_for_queries(self) -> bool:
        return self in (Guarantee.ATOMIC, Guarantee.PER_TABLE, Guarantee.ATOMIC_UNLESS_CRASHED)


def check_outcome(
    operation: Operation, guarantee: Guarantee, before: State, actual: State, *, has_crashed: bool
) -> None:
    """Checks the `actual` state after `operation`, whose replies do not determine its effect."""
    applied_keys, omitted_keys = [], []
    for key, expected in operation.changes.items():
        value = actual.get(key)
        is_unchanged = value == expected == before.get(key)
        if is_unchanged or value in operation.intermediate_values.get(key, ()):
            continue
        if value == expected:
            applied_keys.append(key)
        elif value == before.get(key):
            omitted_keys.append(key)
        else:
            message = f"{key} is {value}, neither {before.get(key)} nor {expected}, after"
            raise ViolationError("failed_statement", f"{message}\n{operation}")
    if not applied_keys or not omitted_keys or guarantee is Guarantee.PER_PART:
        return
    partial_tables = {key.table for key in applied_keys} & {key.table for key in omitted_keys}
    if guarantee is Guarantee.PER_TABLE and not partial_tables:
        return
    if guarantee is Guarantee.ATOMIC_UNLESS_CRASHED and has_crashed:
        has_removed_rows = any(operation.changes[key] is None for key in applied_keys)
        lacks_new_rows = any(operation.changes[key] is not None for key in omitted_keys)
        if not (has_removed_rows and lacks_new_rows):
            return
    message = f"applied to keys={applied_keys[:4]} but not to keys={omitted_keys[:4]}"
    raise ViolationError("failed_statement", f"{message}\n{operation}")
