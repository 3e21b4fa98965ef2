"""The arguments of one operation."""

import random
from dataclasses import dataclass

from generated_sql.history import Batch, Key, State
from generated_sql.table_group import TableGroup


@dataclass
class Context:
    """The caller has claimed `partitions` in both `table` and `other_table`."""

    group: TableGroup
    generator: random.Random
    table: str
    other_table: str
    partitions: tuple[int, ...]

    @property
    def partition(self) -> int:
        return self.partitions[0]

    def get_batches(self, table: str | None = None) -> dict[Key, Batch]:
        return self.group.get_batches(table or self.table, self.partitions)


def move_keys(state: State | dict[Key, Batch], table: str) -> State:
    return {key._replace(table=table): value for key, value in state.items()}


def remove_keys(state: State | dict[Key, Batch]) -> State:
    return dict.fromkeys(state)
