"""Usage: format_fixture.py OUTPUT_DIRECTORY

Writes a small pool in the current stored formats, which every later version must open.
OUTPUT_DIRECTORY gets objects.tar.xz, with the pool's objects, and expected.json.
"""

import hashlib
import io
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from blobpool import Client, Rename
from harness import BUCKET, POOL_PREFIX, Cluster, make_part_files, map_in_parallel

# Enough refs that the head spills them to log segments and a checkpoint.
_SMALL_PART_COUNT = 400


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


def _archive_objects(cluster: Cluster, archive_path: Path) -> None:
    s3_client = cluster.store.make_s3_client()
    with tarfile.open(archive_path, "w:xz") as archive:
        for key, size in cluster.store.list_objects().items():
            entry = tarfile.TarInfo(key.removeprefix(f"{POOL_PREFIX}/"))
            entry.size = size
            body = s3_client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
            archive.addfile(entry, io.BytesIO(body))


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


def write_fixture(cluster: Cluster, output_directory: Path) -> None:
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

    output_directory.mkdir(parents=True, exist_ok=True)
    _archive_objects(cluster, output_directory / "objects.tar.xz")
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), lease_ttl="10s", gc_grace="1s") as fixture_cluster,
    ):
        write_fixture(fixture_cluster, Path(sys.argv[1]))
