"""Usage: format_fixture.py OUTPUT_DIRECTORY [--killed]

Writes a small pool in the current stored formats, which every later version must open.
OUTPUT_DIRECTORY gets objects.tar.xz, with the pool's objects, and expected.json.
With --killed, the members are killed during their writes and during a round of the collector.
"""

import hashlib
import io
import json
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from blobpool import Client, Rename, TransientError
from harness import (
    BLOB_PREFIX,
    BUCKET,
    POOL_PREFIX,
    Cluster,
    make_part_files,
    map_in_parallel,
    wait_until,
)

# Enough refs that the head spills them to log segments and a checkpoint.
_SMALL_PART_COUNT = 400
# A round saves its progress only if it has run for 30 s.
_INDEX_DELAY_SECONDS = 12


def hash_tables(client: Client) -> dict[str, str]:
    """Returns a digest of each table's part names, paths and contents."""

    def hash_table(table: str) -> str:
        names = [part.name for part in client.list_parts(table)]
        contents = map_in_parallel(lambda name: client.read_part(table, name), names)
        return hashlib.sha256(ascii(list(zip(names, contents, strict=True))).encode()).hexdigest()

    return {table.name: hash_table(table.name) for table in client.list_tables()}


def restore_objects(cluster: Cluster, fixture_directory: Path, prefix: str) -> None:
    """Copies the fixture's objects under `prefix`, as a restore from a backup would."""
    s3_client = cluster.store.make_s3_client()
    with tarfile.open(fixture_directory / "objects.tar.xz") as archive:
        for entry in archive:
            if file := archive.extractfile(entry):
                s3_client.put_object(Bucket=BUCKET, Key=f"{prefix}/{entry.name}", Body=file.read())


def archive_objects(cluster: Cluster, archive_path: Path) -> None:
    s3_client = cluster.store.make_s3_client()
    prefix = cluster.pool_arguments[1].removeprefix(f"s3://{BUCKET}/") + "/"
    with tarfile.open(archive_path, "w:xz") as archive:
        for key, size in cluster.store.list_objects(prefix).items():
            entry = tarfile.TarInfo(key.removeprefix(prefix))
            entry.size = size
            reply = s3_client.get_object(Bucket=BUCKET, Key=key)
            entry.mtime = int(reply["LastModified"].timestamp())
            archive.addfile(entry, io.BytesIO(reply["Body"].read()))


def _write_parts(client: Client) -> None:
    map_in_parallel(
        lambda index: client.insert_part("small", f"p{index}", {"data": b"%d" % (index % 10)}),
        range(_SMALL_PART_COUNT),
    )
    chunks = b"".join(bytes([index]) * 2**20 for index in range(20))
    client.insert_part("events", "large", {"a.bin": chunks, "empty": b"", "x/é": b"1"})
    client.insert_part("events", "mutated", {"b.bin": b"2"}, base="large", remove=["empty"])
    client.insert_part("events", "source", make_part_files("source", size=2_000))
    client.insert_part(
        "events", "merged", make_part_files("merged", size=4_000), replace=["source"]
    )
    client.insert_part("events", "retried", {"data": b"3"}, idempotency_key="fixture-key")
    client.commit_transaction([Rename("events", "retried", "archive", "renamed")])


def _write_released_pool(cluster: Cluster) -> object:
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"])
    _write_parts(writer.client)
    cluster.run_cli("snapshot", "create", "backup", "--table", "events", "--server", writer.url)
    snapshot_digest = hash_tables(writer.client)["events"]
    for _ in range(4):  # The log leaves the retention window, and becomes a checkpoint.
        writer.client.collect_garbage()
    position = writer.client.drop_part("events", "merged")
    follower.client.list_tables(min_position=position)
    expected = {"tables": hash_tables(writer.client), "events_in_snapshot": snapshot_digest}
    for member in (follower, writer):
        member.terminate()
    return expected


def _write_killed_pool(cluster: Cluster) -> object:
    """Leaves `writer` with an acknowledged last batch whose blob is only in its head, `late` with a
    last batch that landed after its lease, and the collector with a saved round and due deletes.
    """
    emulator = cluster.emulator
    writer = cluster.start_member("writer")
    late = cluster.start_member("late", arguments=["--no-gc"])
    follower = cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"])
    _write_parts(writer.client)
    late.client.insert_part("events", "timely", {"data": b"timely"})
    emulator.add_fault("throttle", operations=["delete"])
    executor = ThreadPoolExecutor()

    def has_state_field(name: str) -> bool:
        return name in cluster.run_cli("inspect", "pool/state", *cluster.pool_arguments).stdout

    wait_until(lambda: has_state_field("pending_deletes"), "deletes are due")
    emulator.add_fault(
        "stall", key_prefix=f"{POOL_PREFIX}/index/", delay_seconds=_INDEX_DELAY_SECONDS
    )
    writer.client.insert_part("events", "unindexed", {"data": b"unindexed"})
    executor.submit(writer.make_client(retry_timeout=0).collect_garbage)
    wait_until(lambda: has_state_field("saved_round"), "the round is saved", timeout=240)
    emulator.add_fault("throttle", key_prefix=f"{POOL_PREFIX}/pool/state", operations=["put"])

    head_writes = {"access_key": "late", "operations": ["conditional_put"]}
    late.client.insert_part("events", "renewal", {"data": b"renewal"})
    emulator.add_fault("stall", delay_seconds=12, max_count=1, **head_writes)
    emulator.add_fault("throttle", skip_count=1, **head_writes)
    with suppress(TransientError):
        late.make_client(retry_timeout=0).insert_part("events", "void", {"data": b"void"})
    time.sleep(5)

    emulator.add_fault("throttle", key_prefix=BLOB_PREFIX, operations=["put"])
    writer.client.insert_part("events", "carried", {"data": b"carried"})
    expected = {"tables": hash_tables(writer.client)}
    writer.client.insert_part("last", "unconfirmed", {"data": b"unconfirmed"})
    for member in (writer, late, follower):
        member.kill()
    emulator.clear_faults()
    if not has_state_field("saved_round"):
        raise RuntimeError("the round has ended before the kill")
    return expected


if __name__ == "__main__":
    write_pool = _write_killed_pool if "--killed" in sys.argv else _write_released_pool
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), lease_ttl="10s", gc_grace="1s") as fixture_cluster,
    ):
        description = json.dumps(write_pool(fixture_cluster), indent=2)
        archive_objects(fixture_cluster, output_directory / "objects.tar.xz")
        (output_directory / "expected.json").write_text(description + "\n")
