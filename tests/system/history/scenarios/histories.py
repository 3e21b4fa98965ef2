"""Scenarios in which a part name, a member name, a head or the whole pool exists twice."""

import random
import time

from blobpool import Drop, Relink, Rename
from harness import BUCKET, POOL_PREFIX, POOL_URL, Member, wait_until
from history.final_phase import COLLECTION_COUNT
from history.scenarios.context import FILE_PATH, RELAY, ScenarioContext, insert_part

# Large enough for a blob that no head carries, and for a deduplication lookup on other writers.
LARGE_PART_SIZE = 1_000_000
COPY_PREFIX = "copy"


def create_name_conflict(context: ScenarioContext) -> None:
    with context.start_source("conflict", is_followed=False) as source:
        table = source.name
        contents = {source.name: b"first", RELAY: b"second"}
        source_position = insert_part(source, "p", contents[source.name])
        reply = context.get_client().insert_part(table, "p", {FILE_PATH: contents[RELAY]})
        context.expect_table(table, reply.position, {"p": contents[RELAY]})
        context.follow_source(source)

        context.expect_answer(
            "read of a conflicted part",
            "conflict",
            lambda client: client.get_part(table, "p", min_position=source_position).content_hash,
        )
        context.expect_answer(
            "listing of a conflicted part",
            [("p", True)],
            lambda client: [(part.name, part.is_conflicted) for part in client.list_parts(table)],
        )
        context.expect_answer(
            "reads by origin",
            [content.decode() for content in contents.values()],
            lambda client: [
                client.read_file(table, "p", FILE_PATH, origin=name).decode() for name in contents
            ],
        )
        context.expect_table(table, source.client.drop_part(table, "p"), {"p": contents[RELAY]})
        context.get_client().drop_part(table, "p")


def recreate_member(context: ScenarioContext) -> None:
    """Followers lose the discarded parts of a dropped member, and get those of the new one."""
    with context.start_source("recreated") as source:
        insert_part(source, "discarded", b"old")
        position = insert_part(source, "p", b"old")
        context.expect_table(source.name, position, {"discarded": b"old", "p": b"old"})
        context.drop_member(source)
        source.restart()
        position = insert_part(source, "p", b"new")
        context.expect_table(source.name, position, {"p": b"new"})


def restamp_head(context: ScenarioContext) -> None:
    """A killed writer's head gets a late Last-Modified. A follower has its last write."""
    with context.start_source("restamped") as source:
        key = context.get_head_key(source)
        context.get_client().list_tables(min_position=insert_part(source, "a", b"a"))
        context.get_client().list_tables(min_position=insert_part(source, "b", b"b"))
        source.kill()
        time.sleep(context.lease_ttl + 1)
        context.restamp_object(key)
        source.restart()
        position = insert_part(source, "c", b"c")
        context.expect_table(source.name, position, {"a": b"a", "b": b"b", "c": b"c"})
        names = [part.name for part in source.client.list_parts(source.name)]
        context.record_observation(f"parts of {source}", ["a", "b", "c"], names)


def _stop_with_checkpoint_and_segment(context: ScenarioContext, source: Member, part: str) -> None:
    """Copies `part` and drops the copies, whose names are too long for the head to hold."""
    table = source.name

    def has_both() -> bool:
        names = [random.randbytes(500).hex() for _ in range(256)]
        relink = Relink(source.name, table, part)
        renames = [Rename(table, part, f"{table}-copies", name) for name in names]
        source.client.commit_transaction([step for rename in renames for step in (rename, relink)])
        source.client.commit_transaction([Drop(f"{table}-copies", name) for name in names])
        generation = source.client.get_status().generation
        wait_until(lambda: source.client.get_status().generation > generation, "a round starts")
        if not context.has_checkpoint_and_segment(source):
            return False
        source.terminate()
        if context.has_checkpoint_and_segment(source):
            return True
        source.restart()
        return False

    wait_until(has_both, "the head names a checkpoint and a segment", timeout=120)


def restore_head(context: ScenarioContext) -> None:
    """The head is restored to before writes that followers and the collector have read."""
    with context.start_source("restored") as source:
        table = source.name
        parts = {"old": random.Random("old").randbytes(LARGE_PART_SIZE)}
        insert_part(source, "old", parts["old"])
        _stop_with_checkpoint_and_segment(context, source, "old")
        saved_objects = context.read_namespace(source)
        source.restart()
        insert_part(source, "reused", b"lost")
        position = insert_part(source, "lost", b"lost")
        context.expect_table(table, position, parts | {"reused": b"lost", "lost": b"lost"})
        generation = source.client.get_status().generation
        wait_until(lambda: source.client.get_status().generation > generation + 1, "a round ends")
        source.terminate()
        # This avoids the open bug journal/bugs/collector_deletes_restored_log_objects.md.
        with context.pause_collector():
            for key, content in saved_objects.items():
                context.write_object(key, content)
            repaired = [entry["member"] for entry in context.repair_pool()["namespaces"]]
            context.record_observation("repaired members", [source.name], repaired)
        source.restart()

        parts["reused"] = random.Random("reused").randbytes(LARGE_PART_SIZE)
        position = insert_part(source, "reused", parts["reused"])
        generation = source.client.get_status().generation
        wait_until(
            lambda: source.client.get_status().generation > generation + COLLECTION_COUNT,
            "the collector would have deleted a blob whose ref it has missed",
        )
        context.expect_table(table, position, parts)


def copy_pool(context: ScenarioContext) -> None:
    """Copies what a follower of one member needs, including its address and the peer secret."""
    with context.start_source("copied") as source:
        table, parts = source.name, {"before": random.Random(0).randbytes(LARGE_PART_SIZE)}
        keys = [f"{POOL_PREFIX}/pool/{name}" for name in ("config", "state", "catalog")]
        copied_position = insert_part(source, "before", parts["before"])
        _stop_with_checkpoint_and_segment(context, source, "before")
        objects = context.read_namespace(source)
        # The copied head is a mounted one. It names no further log object.
        emulator = context.cluster.emulator
        fault_id = emulator.add_fault(
            "throttle",
            access_key=source.access_key,
            key_prefix=f"{POOL_PREFIX}/logs/",
            operations=["put"],
        )
        source.restart()
        objects |= {key: context.read_object(key) for key in [context.get_head_key(source), *keys]}
        emulator.remove_fault(fault_id)
        for key, content in objects.items():
            context.write_object(COPY_PREFIX + key.removeprefix(POOL_PREFIX), content)
        follower = context.cluster.create_member(
            f"{source.name}-follower", follow=[source.name], arguments=["--no-gc"]
        )
        copy_url = f"s3://{BUCKET}/{COPY_PREFIX}"
        follower.command = [copy_url if entry == POOL_URL else entry for entry in follower.command]
        follower.restart()

        # Each pool stores one content first, so that the other could deduplicate onto it.
        for name, members in {"copy": (follower, source), "original": (source, follower)}.items():
            parts[name] = random.Random(name).randbytes(LARGE_PART_SIZE)
            positions = {member: insert_part(member, name, parts[name]) for member in members}
        context.expect_table(table, positions[source], parts)
        context.record_observation(
            "number of contents in the copy's blobs",
            2,
            sum(context.list_objects(f"{COPY_PREFIX}/blobs/").values()) // LARGE_PART_SIZE,
        )
        copied_parts = follower.client.list_parts(table, min_position=copied_position)
        names = [part.name for part in copied_parts]
        context.record_observation("followed parts in the copy", ["before"], names)
        follower.kill()
