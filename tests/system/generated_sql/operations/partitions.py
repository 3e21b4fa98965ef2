"""Statements on a partition."""

from pathlib import Path

from generated_sql.history import State
from generated_sql.operations.context import Context, move_keys, remove_keys
from generated_sql.outcomes import Guarantee
from harness.clickhouse import ClickHouseError


def alter_partition(
    context: Context,
    template: str,
    changes: State,
    guarantee: Guarantee = Guarantee.ATOMIC_UNLESS_CRASHED,
) -> bool:
    command = template.format(f"PARTITION {context.partition}")
    return context.group.apply_once([f"ALTER TABLE {context.table} {command}"], changes, guarantee)


def has_shared_batches(context: Context) -> bool:
    """Whether adding one table's partition to the other would give rows with equal keys."""
    other_batches = move_keys(context.get_batches(context.other_table), context.table)
    return not other_batches.keys().isdisjoint(context.get_batches())


def optimize_partition(context: Context) -> None:
    context.group.try_statement(f"OPTIMIZE TABLE {context.table} PARTITION {context.partition}")


def drop_partition(context: Context) -> None:
    alter_partition(context, "DROP {}", remove_keys(context.get_batches()))


def replace_partition(context: Context) -> None:
    if has_shared_batches(context):
        return drop_partition(context)
    added = move_keys(context.get_batches(context.other_table), context.table)
    changes = remove_keys(context.get_batches()) | added
    if added:
        alter_partition(context, f"REPLACE {{}} FROM {context.other_table}", changes)
    return None


def copy_partition(context: Context) -> None:
    added = move_keys(context.get_batches(context.other_table), context.table)
    if not has_shared_batches(context):
        alter_partition(context, f"ATTACH {{}} FROM {context.other_table}", added)


def move_partition(context: Context) -> None:
    batches = context.get_batches()
    changes = remove_keys(batches) | move_keys(batches, context.other_table)
    if not has_shared_batches(context):
        alter_partition(context, f"MOVE {{}} TO TABLE {context.other_table}", changes)


def freeze_partition(context: Context) -> None:
    group, writer = context.group, context.group.writer
    statement = (
        f"ALTER TABLE {context.table} FREEZE PARTITION {context.partition}"
        f" WITH NAME '{group.definition.prefix}_{next(group.ids)}'"
        " SETTINGS alter_partition_verbose_result = 1"
    )
    try:
        parts = group.deployment.send_statement(writer, statement)
    except ClickHouseError:
        return
    group.frozen_parts += [(writer, Path(part[-1])) for part in parts]


def detach_and_attach_partition(context: Context) -> None:
    """Whatever interrupts either statement, each batch is in the table or can be attached."""
    group, batches = context.group, context.get_batches()
    if "lightweight_updates" in group.definition.features:
        alter_partition(context, "APPLY PATCHES IN {} SETTINGS mutations_sync = 1", {})
    alter_partition(context, "DETACH {}", remove_keys(batches))

    def attach_missing_batches() -> object:
        attached = context.get_batches()
        missing: State = {key: batch for key, batch in batches.items() if key not in attached}
        if not missing:
            return None
        if group.deployment.history.has_any_crash():
            reset_interrupted_attach(context)
        if alter_partition(context, "ATTACH {}", missing, Guarantee.PER_PART):
            return None
        return f"keys={list(missing)} cannot be attached"

    if not context.get_batches():
        group.deployment.wait_until("recovery", attach_missing_batches)
    # An interrupted DETACH leaves copies of parts that the table still has.
    statement = f"ALTER TABLE {context.table} DROP DETACHED PARTITION {context.partition}"
    group.apply_with_retries(f"{statement} SETTINGS allow_drop_detached = 1", {}, Guarantee.ATOMIC)


def reset_interrupted_attach(context: Context) -> None:
    """Removes the prefix that an interrupted ATTACH leaves on parts, as an operator would."""
    query = (
        "SELECT path FROM system.detached_parts WHERE reason = 'attaching' AND partition_id ="
        f" '{context.partition}' AND database || '.' || table = '{context.table}'"
    )
    for [name] in context.group.deployment.send_statement(context.group.writer, query):
        path = Path(name)
        try:
            path.rename(path.with_name(path.name.removeprefix("attaching_")))
        except OSError as error:
            raise ClickHouseError(f"cannot rename path={path}: {error}") from None
