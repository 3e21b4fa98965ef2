"""Who follows whom. A member's name determines its role."""

from collections.abc import Mapping, Sequence

# Follows nobody, and relinks parts explicitly.
RELINKER = "relinker"


def is_writer(member: str) -> bool:
    return member.startswith("writer-")


def has_unfiltered_rules(member: str) -> bool:
    """Each odd reader follows without a table pattern, so its gateway refuses every write."""
    role, _, index = member.partition("-")
    return role == "reader" and int(index) % 2 == 1


def make_follow_rules(writer_count: int, reader_count: int) -> dict[str, list[str]]:
    """Returns the rules by member. The writers follow each other, and the readers follow them.

    The last reader gets every table through the first writer. Any other reader without table
    patterns gets each table through every writer.
    """
    writers = [f"writer-{index}" for index in range(writer_count)]
    readers = [f"reader-{index}" for index in range(reader_count)]
    rules = {
        member: [f"{writer}:{writer}-*" for writer in writers if writer != member]
        for member in writers + readers
    }
    rules[readers[-1]] = [f"{writers[0]}:writer-*"]
    for reader in filter(has_unfiltered_rules, readers):
        rules[reader] = [rule.partition(":")[0] for rule in rules[reader]]
    return rules | {RELINKER: []}


def list_replicas(members: Sequence[str]) -> Mapping[str, tuple[str, ...]]:
    """Returns by member the members that must hold the tables that it writes."""
    followers = tuple(dict.fromkeys(member for member in members if member != RELINKER))
    return {member: followers if is_writer(member) else (member,) for member in members}
