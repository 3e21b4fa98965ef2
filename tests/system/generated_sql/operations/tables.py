"""Statements on a whole table."""

from generated_sql import rows
from generated_sql.deployment import READER
from generated_sql.history import Key, State, ViolationError
from generated_sql.operations.context import Context, move_keys, remove_keys
from generated_sql.outcomes import Guarantee
from generated_sql.table_group import TableGroup


def truncate_table(context: Context) -> None:
    statement = f"TRUNCATE TABLE {context.table}"
    if context.group.definition.engine.startswith("Join") and context.generator.random() < 0.5:
        statement = f"ALTER TABLE {context.table} DELETE WHERE 1"
    context.group.apply_once(
        [statement],
        remove_keys(context.get_batches()),
        Guarantee.ATOMIC_UNLESS_CRASHED,
    )


def exchange_tables(context: Context) -> None:
    group = context.group
    main, twin = group.get_state(group.main), group.get_state(group.twin)
    changes = remove_keys(main | twin) | move_keys(main, group.twin) | move_keys(twin, group.main)
    group.apply_once([f"EXCHANGE TABLES {group.main} AND {group.twin}"], changes, Guarantee.ATOMIC)


def rename_table(group: TableGroup, old_name: str, new_name: str) -> None:
    state = group.get_state(old_name)
    group.apply_with_retries(
        f"RENAME TABLE IF EXISTS {old_name} TO {new_name}",
        remove_keys(state) | move_keys(state, new_name),
        Guarantee.ATOMIC,
    )


def rename_table_and_back(context: Context) -> None:
    temporary_name = context.group.definition.get_name("renamed")
    rename_table(context.group, context.table, temporary_name)
    rename_table(context.group, temporary_name, context.table)


def rename_twin_table(group: TableGroup) -> None:
    """The new name is outside the pattern of any promotion. No client may be running."""
    old_name, new_name = group.twin, group.definition.final_twin_name
    rename_table(group, old_name, new_name)
    group.twin = new_name
    group.former_tables.append(old_name)


def recreate_tables(context: Context) -> None:
    """Both tables return to the initial definition."""
    group = context.group
    for table in [context.table, context.other_table]:
        dropped = remove_keys(group.get_state(table))
        created: State = {Key(table): rows.INITIAL_COLUMNS}
        group.apply_with_retries(f"DROP TABLE IF EXISTS {table} SYNC", dropped, Guarantee.ATOMIC)
        statement = f"CREATE TABLE IF NOT EXISTS {table} {group.definition.format_table()}"
        group.apply_with_retries(statement, created, Guarantee.ATOMIC)


def replace_tables(context: Context) -> None:
    group = context.group
    for table in [context.table, context.other_table]:
        changes = remove_keys(group.get_state(table)) | {Key(table): rows.INITIAL_COLUMNS}
        statement = f"CREATE OR REPLACE TABLE {table} {group.definition.format_table()}"
        group.apply_with_retries(statement, changes, Guarantee.ATOMIC)


def detach_and_attach_table(context: Context) -> None:
    group, state = context.group, context.group.get_state(context.table)
    mode = context.generator.choice(["SYNC", "PERMANENTLY SYNC"])
    statement = f"DETACH TABLE IF EXISTS {context.table} {mode}"
    # ClickHouse hides the table before it stores the flag, if any, on a local disk too.
    group.apply_with_retries(statement, remove_keys(state), Guarantee.ATOMIC, restart_changes=state)
    group.apply_with_retries(f"ATTACH TABLE IF NOT EXISTS {context.table}", state, Guarantee.ATOMIC)


def alter_tables(context: Context, command: str, columns: tuple[str, ...]) -> None:
    for table in [context.table, context.other_table]:
        statement = f"ALTER TABLE {table} {command}"
        context.group.apply_with_retries(statement, {Key(table): columns}, Guarantee.ATOMIC)


def alter_on_follower(context: Context) -> None:
    group = context.group
    # A server on a local disk has no follower.
    if READER not in group.deployment.servers:
        return
    statement = f"ALTER TABLE {group.definition.get_name('merge')} MODIFY COLUMN value UInt8"
    if group.deployment.send_statement(READER, statement, "Code:|no answer") is not None:
        raise ViolationError("follower_write", f"the reader has acknowledged {statement}")


def add_or_drop_column(context: Context) -> None:
    filler, *extra_columns = context.group.get_columns(context.table)
    if extra_columns:
        alter_tables(context, f"DROP COLUMN IF EXISTS {extra_columns[0]}", (filler,))
    else:
        name = f"extra_{next(context.group.ids)}"
        alter_tables(context, f"ADD COLUMN IF NOT EXISTS {name} UInt32 DEFAULT id", (filler, name))


def change_column_type(context: Context) -> None:
    command = f"MODIFY COLUMN tenant UInt{context.generator.choice([8, 16, 32])}"
    alter_tables(context, command, context.group.get_columns(context.table))


def rename_column(context: Context) -> None:
    old_name, *extra_columns = context.group.get_columns(context.table)
    new_name = f"filler_{next(context.group.ids)}"
    command = f"RENAME COLUMN IF EXISTS {old_name} TO {new_name}"
    alter_tables(context, command, (new_name, *extra_columns))
