"""Derives a script from a seed: the tables, each one's mix of operations, and the faults."""

import random
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple

from generated_sql.definitions import GroupDefinition, choose_option, generate_definition
from generated_sql.deployment import WRITERS
from generated_sql.operations import OPERATIONS, Scope, list_operations


class Workload(NamedTuple):
    definition: GroupDefinition
    writer: str
    client_count: int
    operation_weights: dict[str, int]


@dataclass(frozen=True)
class Script:
    seed: int
    latency: Literal["none", "s3"]
    workloads: list[Workload]
    faults: list[str]
    # Whether the second writer's member restarts before that server creates its tables.
    has_early_restart: bool = False
    # Whether the reader runs a query without a table from start to end.
    has_long_query: bool = False

    def make_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed}/{purpose}")

    def __str__(self) -> str:
        lines = [
            f"seed={self.seed} latency={self.latency} faults={self.faults}"
            f" has_early_restart={self.has_early_restart} has_long_query={self.has_long_query}"
        ]
        for definition, writer, client_count, weights in self.workloads:
            properties = [
                *(definition.engine, definition.storage.placement.name, definition.storage.setting),
                *(*definition.features, *definition.views),
                definition.materialized_view
                and f"materialized_view={definition.materialized_view}",
                "row_policy" if definition.has_row_policy else "",
            ]
            lines += [
                f"{definition.get_name('*')} on {writer}: {', '.join(filter(None, properties))}",
                f"  {client_count} clients: {' '.join(f'{k}={v}' for k, v in weights.items())}",
            ]
        return "\n".join(lines)


def generate_workload(
    generator: random.Random, index: int, operations: Collection[str] | None
) -> Workload:
    """Enables a random subset of the operations, so that each pair is frequent in some script."""
    definition = generate_definition(generator, index)
    probability = generator.choice([0.2, 0.5, 1])
    weights = {
        name: 1 if OPERATIONS[name].scope is Scope.TABLE else generator.choice([2, 2, 8])
        for name in list_operations(definition)
        if generator.random() < probability
    }
    if operations:
        weights = {name: 4 for name in list_operations(definition) if name in operations}
    weights["insert"] = max(6, sum(weights.values()) * 2 // 3)
    writer = generator.choice(WRITERS) if index else WRITERS[0]
    return Workload(definition, writer, generator.choice([2, 4, 8]), weights)


def generate_script(
    seed: int, fault_weights: Mapping[str, int], operations: Collection[str] | None = None
) -> Script:
    """Neither `fault_weights` nor `operations` changes the tables of `seed`."""
    generator = random.Random(seed)
    return Script(
        seed,
        latency="s3" if generator.random() < 0.6 else "none",
        workloads=[
            generate_workload(generator, i, operations) for i in range(generator.randint(2, 3))
        ],
        has_early_restart=generator.random() < 0.1,
        has_long_query=generator.random() < 0.1,
        faults=[
            choose_option(generator, dict(fault_weights)) for _ in range(generator.randint(1, 3))
        ],
    )
