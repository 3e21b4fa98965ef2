"""Who follows whom. A member's name determines its role."""

import random
from collections.abc import Mapping, Sequence

# Follows nobody, and relinks parts explicitly.
RELINKER = "relinker"
# Begins the names of the scenarios' members and tables.
SCENARIO_PREFIX = "scenario-"
# Ends the name of each writer's table for concurrent mutations.
RACE_TABLE_SUFFIX = "-races"


def is_writer(member: str) -> bool:
    return member.startswith("writer-")


def has_sequential_client(table: str) -> bool:
    return not (table.startswith(SCENARIO_PREFIX) or table.endswith(RACE_TABLE_SUFFIX))


def make_table_name(origin: str, kind: str, index: int) -> str:
    """A probe's `index` is in letters, so that no pattern with a digit selects its table.

    With such a rule, a probe would overtake its writer's other tables, which come through a relay.
    """
    letters = str(index).translate(str.maketrans("0123456789", "abcdefghij"))
    return f"{origin}-{kind}-{letters if kind == 'probe' else index}"


def make_follow_rules(writer_count: int, reader_count: int) -> dict[str, list[str]]:
    """Returns the rules by member. Every writer and reader gets every table of every writer.

    The writers and the odd readers follow every writer without a pattern. An even reader follows
    one writer without a pattern, and the others with two overlapping patterns that match only some
    tables. The last reader follows only the first writer.
    """
    writers = [f"writer-{index}" for index in range(writer_count)]
    readers = [f"reader-{index}" for index in range(reader_count)]
    rules = {name: [other for other in writers if other != name] for name in writers + readers}
    for index, reader in enumerate(readers[::2]):
        relay = writers[(index + 1) % writer_count]
        rules[reader] = [relay] + [
            f"{writer}:{glob}" for writer in writers if writer != relay for glob in ("*2*", "*3*")
        ]
    rules[readers[-1]] = writers[:1]
    return rules | {RELINKER: []}


def generate_follow_rules(
    member: str, writers: Sequence[str], generator: random.Random
) -> list[str]:
    """Returns other rules that give `member` every table. The writers keep at least a ring."""
    index = writers.index(member) + 1 if is_writer(member) else generator.randrange(len(writers))
    relay = writers[index % len(writers)]
    return [f"{relay}:*-*"] + [
        f"{writer}:*{generator.randrange(10)}"
        for writer in writers
        if writer != member and generator.random() < 0.5
    ]


def list_replicas(members: Sequence[str]) -> Mapping[str, tuple[str, ...]]:
    """Returns by member the members that must hold the tables that it writes."""
    followers = tuple(dict.fromkeys(member for member in members if member != RELINKER))
    return {member: followers if is_writer(member) else (member,) for member in members}
