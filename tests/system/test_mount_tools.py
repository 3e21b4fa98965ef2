"""Ordinary programs on the mount."""

import os
import random
import shutil
import subprocess

import duckdb
import pyarrow as pa
import pyarrow.parquet
import pytest

from mount_support import describe_tree, sync_path, write_files
from pool_checks import list_all_parts

COPY_COMMANDS = {
    "cp": 'cp -a "$0/." "$1"',
    "rsync": 'rsync -aH "$0/" "$1"',
    "tar": 'tar -C "$0" --format=posix -c . | tar -C "$1" -xp',
}


@pytest.fixture
def source(tmp_path):
    directory = tmp_path / "source"
    files = {f"many/{index}.txt": b"x" * index for index in range(30)}
    files |= {"a b/café.bin": random.Random(1).randbytes(5_000_000), "tmp/.hidden": b"1"}
    write_files(directory, files)
    (directory / "empty").mkdir(mode=0o700)
    (directory / "link").symlink_to("many/3.txt")
    (directory / "dangling").symlink_to("absent")
    os.link(directory / "many/5.txt", directory / "a b/hard link")
    (directory / "many/1.txt").chmod(0o755)
    # rsync does not set a time that is in the current second.
    for index, path in enumerate(directory.rglob("*")):
        os.utime(path, ns=(0, 1_234_567_890_123_456_789 + index), follow_symlinks=False)
    return directory


@pytest.mark.parametrize("name", ["copy", "tmp_copy"])
@pytest.mark.parametrize("tool", COPY_COMMANDS)
def test_copy_through_the_pool_keeps_the_tree(cluster, source, tmp_path, require_tool, tool, name):
    def copy_tree(origin, destination):
        destination.mkdir(parents=True)
        command = ["bash", "-o", "pipefail", "-c", COPY_COMMANDS[tool], origin, destination]
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, result.stderr) == (0, "")

    require_tool(tool)
    writer = cluster.start_member("writer", mount=True)
    copy_tree(source, writer.mount / "files" / name)
    (writer.mount / "files" / name).rename(writer.mount / "files/copy")
    sync_path(writer.mount)

    reader = cluster.start_member("reader", mount=True, follow=["writer"])
    copy_tree(reader.mount / "files/copy", tmp_path / "result")
    assert describe_tree(tmp_path / "result") == describe_tree(source)

    shutil.rmtree(writer.mount / "files")
    sync_path(writer.mount)
    assert list_all_parts(writer) == set()


def test_duckdb_and_pyarrow_write_what_a_follower_reads(cluster):
    writer = cluster.start_member("writer", mount=True)
    lake = writer.mount / "lake"
    lake.mkdir()
    table = pa.table({"id": range(100_000), "day": [index % 3 for index in range(100_000)]})
    pyarrow.parquet.write_to_dataset(table, lake / "arrow", partition_cols=["day"])
    with duckdb.connect(lake / "local.duckdb") as database:
        database.execute("CREATE TABLE t AS FROM read_parquet(?)", [f"{lake}/arrow/*/*.parquet"])
        database.execute("DELETE FROM t WHERE day = 2")
        database.table("t").write_parquet(str(lake / "duckdb"), partition_by=["day"])
    sync_path(writer.mount)

    lake = cluster.start_member("reader", mount=True, follow=["writer"]).mount / "lake"
    expected_ids = [index for index in range(100_000) if index % 3 != 2]
    result = pyarrow.parquet.read_table(lake / "duckdb", memory_map=True)
    assert sorted(result["id"].to_pylist()) == expected_ids
    with duckdb.connect(lake / "local.duckdb", read_only=True) as database:
        assert database.sql("SELECT sum(id) FROM t").fetchall() == [(sum(expected_ids),)]
