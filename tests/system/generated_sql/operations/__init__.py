"""The kinds of operation: what each one claims, and which definitions it applies to."""

from collections.abc import Callable
from enum import Enum, auto
from functools import partial
from typing import NamedTuple

from generated_sql.definitions import DATABASE_ENGINES, GroupDefinition
from generated_sql.operations import inserts, partitions, tables
from generated_sql.operations.context import Context
from generated_sql.operations.mutations import mutate_batches, rebuild_element


class Scope(Enum):
    # A shared claim on some partitions.
    BATCHES = auto()
    PARTITION = auto()
    TABLE = auto()


class OperationKind(NamedTuple):
    function: Callable[[Context], None]
    scope: Scope
    # Elements of list_capabilities.
    requirements: tuple[str, ...] = ("merge_tree",)


def _make_mutation(
    template: str, requirement: str = "merge_tree", scope: Scope = Scope.BATCHES
) -> OperationKind:
    function = partial(mutate_batches, f"{template} WHERE {{condition}}")
    return OperationKind(function, scope, (requirement,))


OPERATIONS = {
    "insert": OperationKind(inserts.insert_batches, Scope.BATCHES, ()),
    "insert_with_retries": OperationKind(
        inserts.insert_with_retries, Scope.BATCHES, ("deduplication", "no_materialized_view")
    ),
    "insert_one_key": OperationKind(
        inserts.insert_one_key_concurrently, Scope.BATCHES, ("replacing", "no_materialized_view")
    ),
    "insert_during_drop": OperationKind(inserts.insert_during_drop, Scope.PARTITION),
    "alter_update": _make_mutation("ALTER TABLE {table} UPDATE value = {value}"),
    "alter_delete": _make_mutation("ALTER TABLE {table} DELETE"),
    "lightweight_delete": _make_mutation("DELETE FROM {table}"),
    # On a local disk too, an UPDATE is lost if a mutation runs at the same time.
    "lightweight_update": _make_mutation(
        "UPDATE {table} SET value = {value}", "lightweight_updates", Scope.TABLE
    ),
    "expire_rows": _make_mutation("ALTER TABLE {table} UPDATE day = '2001-01-01'", "ttl"),
    "rebuild_projection": OperationKind(
        partial(rebuild_element, "PROJECTION by_value"), Scope.BATCHES, ("projection",)
    ),
    "rebuild_index": OperationKind(
        partial(rebuild_element, "INDEX value_range"), Scope.BATCHES, ("skip_index",)
    ),
    "optimize": OperationKind(partitions.optimize_partition, Scope.BATCHES),
    "freeze": OperationKind(partitions.freeze_partition, Scope.BATCHES),
    "drop_partition": OperationKind(partitions.drop_partition, Scope.PARTITION),
    "replace_partition": OperationKind(
        partitions.replace_partition, Scope.PARTITION, ("transferable_parts",)
    ),
    "copy_partition": OperationKind(
        partitions.copy_partition, Scope.PARTITION, ("transferable_parts",)
    ),
    "move_partition": OperationKind(
        partitions.move_partition, Scope.PARTITION, ("transferable_parts",)
    ),
    "detach_partition": OperationKind(partitions.detach_and_attach_partition, Scope.PARTITION),
    "truncate": OperationKind(tables.truncate_table, Scope.TABLE, ()),
    "exchange": OperationKind(
        tables.exchange_tables, Scope.TABLE, ("no_dependents", "atomic_database")
    ),
    "rename": OperationKind(tables.rename_table_and_back, Scope.TABLE, ("no_dependents",)),
    "recreate": OperationKind(tables.recreate_tables, Scope.TABLE, ("no_dependents",)),
    "replace_table": OperationKind(
        tables.replace_tables, Scope.TABLE, ("no_dependents", "atomic_database")
    ),
    "detach_table": OperationKind(tables.detach_and_attach_table, Scope.TABLE, ("no_dependents",)),
    "alter_on_follower": OperationKind(
        tables.alter_on_follower, Scope.TABLE, ("followed_merge_table",)
    ),
    "change_column_type": OperationKind(tables.change_column_type, Scope.TABLE),
    "add_or_drop_column": OperationKind(tables.add_or_drop_column, Scope.TABLE),
    "rename_column": OperationKind(tables.rename_column, Scope.TABLE, ("column_renames",)),
}


def list_capabilities(definition: GroupDefinition) -> set[str]:
    conditions = {
        "merge_tree": definition.is_merge_tree,
        "atomic_database": DATABASE_ENGINES[definition.storage.database].startswith("Atomic"),
        # On a local disk too, a patch applies to the wrong rows of a part from another table.
        "transferable_parts": definition.is_merge_tree
        and "lightweight_updates" not in definition.features,
        "followed_merge_table": "merge" in definition.views and not definition.is_local,
        "replacing": definition.is_replacing,
        "no_materialized_view": not definition.materialized_view,
        "no_dependents": not definition.materialized_view and not definition.views,
    }
    return {name for name, is_true in conditions.items() if is_true} | set(definition.features)


def list_operations(definition: GroupDefinition) -> list[str]:
    capabilities = list_capabilities(definition)
    return [name for name, kind in OPERATIONS.items() if capabilities.issuperset(kind.requirements)]
