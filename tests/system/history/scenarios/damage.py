"""A blob is deleted and a head is corrupted, and then one `repair` runs.

Each kind of damage is a generator of three steps: the preparation, the damage, and the checks after
the repair.
"""

import random
from collections.abc import Iterator

from harness import BLOB_PREFIX, BUCKET, map_in_parallel, wait_until
from history.scenarios.context import FILE_PATH, ScenarioContext, insert_part

# Parts of this size have a blob of their own, which no head carries.
PART_SIZE = 3_333_333
MAX_MANIFEST_SIZE = 4096


def _generate_content(seed: str) -> bytes:
    return random.Random(seed).randbytes(PART_SIZE)


def _find_blob(context: ScenarioContext, content: bytes) -> str | None:
    sizes = context.list_objects(BLOB_PREFIX)
    keys = (key for key in sizes if 0 <= sizes[key] - len(content) <= MAX_MANIFEST_SIZE)
    return next((key for key in keys if content[:64] in context.read_object(key)), None)


def _delete_blob(context: ScenarioContext) -> Iterator[None]:
    with context.start_source("deleted-blob") as source:
        table, content = source.name, _generate_content("lost")
        insert_part(source, "intact", b"intact")
        position = insert_part(source, "lost", content)
        key = wait_until(lambda: _find_blob(context, content), "the blob is stored")
        source.restart()  # No cache has the content now.
        yield
        context.s3_client.delete_object(Bucket=BUCKET, Key=key)
        context.expect_answer(
            "read of a deleted blob",
            "corrupt",
            lambda client: len(client.read_file(table, "lost", FILE_PATH, min_position=position)),
        )
        yield
        position = insert_part(source, "again", content)
        context.expect_table(table, position, {"intact": b"intact", "again": content})


def _corrupt_head(context: ScenarioContext) -> Iterator[None]:
    with context.start_source("corrupt-head") as source:
        key = context.get_head_key(source)
        context.expect_table(source.name, insert_part(source, "old", b"old"), {"old": b"old"})
        source.terminate()
        yield
        head = bytearray(context.read_object(key))
        head[len(head) // 2] ^= 1
        context.write_object(key, bytes(head))
        yield
        source.restart()
        position = insert_part(source, "new", b"new")
        context.expect_table(source.name, position, {"old": b"old", "new": b"new"})
        content = source.client.read_file(source.name, "old", FILE_PATH)
        context.record_observation(f"rebuilt part of {source}", "old", content.decode())


def damage_and_repair(context: ScenarioContext) -> None:
    generators = [_delete_blob(context), _corrupt_head(context)]

    def run_next_steps() -> None:
        map_in_parallel(lambda generator: next(generator, None), generators)

    run_next_steps()
    with context.record_damage():
        run_next_steps()
        context.repair_pool()
    run_next_steps()
