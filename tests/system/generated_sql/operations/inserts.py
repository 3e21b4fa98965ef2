"""INSERT statements."""

from generated_sql import rows
from generated_sql.history import Batch, Key, State, Value
from generated_sql.operations.context import Context, move_keys, remove_keys
from generated_sql.outcomes import Guarantee

ROW_COUNTS = (1, 1, 10, 10, 100, 100, 100, 1000, 1000, 10_000)
CONTENDED_INSERT_COUNT = 6


def format_insert(context: Context, keys: list[Key], row_count: int, value: str = "id") -> str:
    group, table = context.group, context.table
    columns = f"p, id, n, tenant, value, sign, day, {group.get_columns(table)[0]}"
    if table == group.main and group.definition.materialized_view == "null":
        table = group.definition.get_name("input")
    settings = ""
    if "deduplication" in group.definition.features:
        settings = f" SETTINGS insert_deduplication_token = '{next(group.ids)}'"
    return (
        f"INSERT INTO {table} ({columns}){settings} {rows.format_batches(keys, row_count, value)}"
    )


def make_insert(context: Context, row_count: int | None = None) -> tuple[str, State]:
    """Returns a statement that adds a batch to each claimed partition, and its changes."""
    group, definition = context.group, context.group.definition
    row_count = 1 if definition.is_in_memory else row_count or context.generator.choice(ROW_COUNTS)
    keys = [Key(context.table, partition, next(group.ids)) for partition in context.partitions]
    changes: State = {key: Batch(row_count, key.batch_id * row_count) for key in keys}
    if context.table == group.main and definition.has_copy:
        changes |= move_keys(changes, definition.get_name("copy"))
    return format_insert(context, keys, row_count), changes


def insert_batches(context: Context) -> None:
    statement, changes = make_insert(context)
    is_partitioned = context.group.definition.is_merge_tree
    guarantee = Guarantee.PER_PART if is_partitioned else Guarantee.PER_TABLE
    context.group.apply_once([statement], changes, guarantee)


def insert_with_retries(context: Context) -> None:
    """With a deduplication window, the rows are inserted exactly once."""
    statement, changes = make_insert(context)
    if context.group.definition.has_buffered_deduplication_log:
        context.group.apply_once([statement], changes, Guarantee.PER_PART)
    else:
        context.group.apply_with_retries(statement, changes, Guarantee.PER_PART)


def insert_one_key_concurrently(context: Context) -> None:
    """A ReplacingMergeTree may keep any of the values, but its choice is final."""
    group = context.group
    key = Key(context.table, context.partition, next(group.ids))
    values = [next(group.ids) for _ in range(CONTENDED_INSERT_COUNT)]
    statements = [format_insert(context, [key], 1, str(value)) for value in values]
    alternatives: set[Value] = {Batch(1, value) for value in values}
    group.replaced_values[key.batch_id] = alternatives
    group.apply_once(
        statements, {key: Batch(1, values[0])}, Guarantee.PER_PART, {key: alternatives}
    )


def insert_during_drop(context: Context) -> None:
    """The new batch survives if its INSERT is ordered after the DROP PARTITION."""
    statement, inserted = make_insert(context)
    context.group.apply_once(
        [statement, f"ALTER TABLE {context.table} DROP PARTITION {context.partition}"],
        remove_keys(context.get_batches()) | inserted,
        Guarantee.PER_PART,
        {key: {value, None} for key, value in inserted.items() if key.table == context.table},
    )
