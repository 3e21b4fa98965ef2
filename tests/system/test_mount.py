"""The mount, through the kernel: how paths map to parts, and what its calls do."""

import errno
import fcntl
import mmap
import os
import random
import subprocess
from contextlib import ExitStack

import pytest

from harness import make_part_files, map_in_parallel, wait_until
from mount_support import (
    expect_errno,
    get_metric,
    publish_part,
    read_files,
    sync_path,
    wait_for_files,
    write_files,
)
from pool_checks import (
    assert_all_blobs_are_collected,
    collect_dead_blobs,
    count_blob_uploads,
    get_blob_bytes,
)

MIB = 1 << 20


@pytest.fixture
def writer(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


@pytest.fixture
def reader(cluster, writer):
    return cluster.start_member("reader", mount=True, follow=[writer.name])


def list_part_names(member, table):
    return [part.name for part in member.client.list_parts(table) if not part.name.endswith("/")]


def test_renamed_directory_is_one_part_that_a_follower_reads(cluster, writer, reader):
    files = make_part_files("seed") | {"x.proj/c0.bin": b"projection", "empty": b""}
    write_files(writer.mount / "events/tmp_p", files)
    sync_path(writer.mount)
    assert list_part_names(writer, "events") == []

    (writer.mount / "events/tmp_p").rename(writer.mount / "events/p")

    assert list_part_names(writer, "events") == ["p"]
    assert writer.client.read_part("events", "p") == files
    wait_for_files(reader.mount / "events/p", files)
    assert count_blob_uploads(cluster, reader) == 0
    assert get_metric(writer, "mount_calls_total", call="rename") == 1


def test_other_interfaces_and_the_mount_see_each_other(writer):
    s3 = writer.make_gateway_client()
    files = make_part_files("seed")
    writer.client.insert_part("events", "p", files)
    s3.put_object(Bucket="events", Key="a/b.txt", Body=b"from S3")
    wait_for_files(writer.mount / "events/a", {"b.txt": b"from S3"})
    assert read_files(writer.mount / "events/p") == files

    (writer.mount / "events/a/c.txt").write_bytes(b"from the mount")
    sync_path(writer.mount / "events/a/c.txt")
    assert s3.get_object(Bucket="events", Key="a/c.txt")["Body"].read() == b"from the mount"

    s3.put_object(Bucket="events", Key="a/c.txt", Body=b"replaced")
    writer.client.drop_part("events", "p")
    wait_for_files(writer.mount / "events", {"a/b.txt": b"from S3", "a/c.txt": b"replaced"})


def test_followed_table_is_read_only(writer, reader):
    publish_part(writer.mount / "events", "p", {"a": b"1"})
    table = reader.mount / "events"
    wait_for_files(table, {"p/a": b"1"})

    assert not os.access(table, os.W_OK)
    for change in (
        (table / "tmp_q").mkdir,
        (table / "p/a").unlink,
        lambda: (table / "p/a").write_bytes(b"2"),
        lambda: (table / "p").rename(table / "q"),
        lambda: table.rename(reader.mount / "other"),
    ):
        with expect_errno(errno.EROFS):
            change()


def test_hard_links_and_renames_upload_no_file_bytes(cluster, writer):
    files = make_part_files("seed", size=8 * MIB, column_count=200)
    table = writer.mount / "events"
    publish_part(table, "p", files)
    stored_size = get_blob_bytes(cluster)

    (table / "tmp_q").mkdir()
    for name in files:
        os.link(table / "p" / name, table / "tmp_q" / name)
    (table / "tmp_q/added").write_bytes(b"new")
    (table / "tmp_q").rename(table / "q")
    (table / "p").rename(table / "delete_tmp_p")
    table.rename(writer.mount / "renamed")

    assert get_blob_bytes(cluster) - stored_size < 50_000
    assert list_part_names(writer, "renamed") == ["q"]
    assert writer.client.read_part("renamed", "q") == files | {"added": b"new"}


def test_many_open_files_upload_while_they_are_written(start_cluster):
    cluster = start_cluster(gc_grace=None)
    writer = cluster.start_member("writer", mount=True)
    generator = random.Random(1)
    files = {f"c{index}.bin": generator.randbytes(9 * MIB + index) for index in range(8)}
    staging = writer.mount / "events/tmp_p"
    staging.mkdir(parents=True)
    with ExitStack() as stack:
        streams = {name: stack.enter_context((staging / name).open("wb")) for name in files}
        for offset in range(0, 10 * MIB, MIB):
            for name, stream in streams.items():
                stream.write(files[name][offset : offset + MIB])
        wait_until(lambda: get_blob_bytes(cluster) >= 48 * MIB, "the full packs are uploaded")
    staging.rename(writer.mount / "events/p")

    assert get_blob_bytes(cluster) < 73 * MIB
    writer.client.insert_part("events", "q", files)
    assert len({part.content_hash for part in writer.client.list_parts("events")}) == 1


def test_random_writes_equal_those_to_a_local_file(cluster, tmp_path):
    writer = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "64MiB"])
    paths = [tmp_path / "file", writer.mount / "file"]
    for path in paths:
        generator = random.Random(1)
        with path.open("w+b", buffering=0) as stream:
            for step in range(200):
                data = generator.randbytes(generator.choice([1, 5000, 300_000]))
                os.pwrite(stream.fileno(), data, generator.randrange(6 * MIB))
                if step % 30 == 0:
                    stream.truncate(generator.randrange(6 * MIB))
                if step % 50 == 49:
                    os.fsync(stream.fileno())
    assert paths[1].read_bytes() == paths[0].read_bytes()
    writer.restart(empty_disk=False)
    assert paths[1].read_bytes() == paths[0].read_bytes()


def test_append_mmap_and_flock_work(writer):
    path = writer.mount / "log"
    for line in (b"first\n", b"second\n"):
        with path.open("ab") as stream:
            fcntl.flock(stream, fcntl.LOCK_EX)
            stream.write(line)
    with path.open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as mapping:
        mapping[:5] = b"FIRST"
        mapping.flush()
    writer.restart()
    assert path.read_bytes() == b"FIRST\nsecond\n"


def test_invalid_and_unsupported_calls_fail_clearly(writer):
    publish_part(writer.mount / "events", "p", {"a": b"1"})
    publish_part(writer.mount / "events", "q", {"a": b"2"})
    for error_number, call in (
        (errno.ENOTEMPTY, lambda: (writer.mount / "events/p").rename(writer.mount / "events/q")),
        (errno.ENOTEMPTY, (writer.mount / "events/p").rmdir),
        (errno.EILSEQ, (writer.mount / os.fsdecode(b"caf\xe9")).touch),
        (errno.ENAMETOOLONG, lambda: writer.mount.joinpath(*["d" * 250] * 5).mkdir(parents=True)),
        (errno.EPERM, (writer.mount / ".clickhouse").rmdir),
        (errno.ENOSYS, lambda: os.mkfifo(writer.mount / "fifo")),
        (errno.ENOTSUP, lambda: os.setxattr(writer.mount / "events", "user.a", b"1")),
    ):
        with expect_errno(error_number):
            call()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a command as another user")
def test_only_the_members_user_and_the_mount_user_have_access(cluster):
    writer = cluster.start_member("writer", mount=True, arguments=["--mount-user", "nobody"])
    (writer.mount / "file").write_bytes(b"1")
    for user, is_allowed in (("nobody", True), ("daemon", False)):
        for command in ("cat file", "ls", "echo 2 >> file", f"mkdir {user}"):
            # The change of directory precedes that of the user, who cannot enter the test's own.
            result = subprocess.run(["/bin/sh", "-c", command], cwd=writer.mount, user=user)
            assert (result.returncode == 0) == is_allowed, command


def test_snapshot_is_a_fixed_read_only_directory(cluster, writer):
    def create_snapshot(content):
        (writer.mount / "events/a/b.txt").write_bytes(content)
        sync_path(writer.mount / "events/a/b.txt")
        cluster.run_cli("snapshot", "create", "daily", "--server", writer.url)

    publish_part(writer.mount / "events", "p", {"f": b"part"})
    (writer.mount / "events/a").mkdir()
    create_snapshot(b"old")
    (writer.mount / "events/a/b.txt").write_bytes(b"changed")
    sync_path(writer.mount)

    snapshot = writer.mount / ".snapshots/daily"
    assert read_files(snapshot) == {"events/p/f": b"part", "events/a/b.txt": b"old"}
    with expect_errno(errno.EROFS):
        (snapshot / "events/p/f").unlink()
    os.link(snapshot / "events/a/b.txt", writer.mount / "events/restored")
    sync_path(writer.mount)
    assert writer.client.read_part("events", "restored") == {"object": b"old"}
    (writer.mount / "events/restored").unlink()

    cluster.run_cli("snapshot", "delete", "daily", "--server", writer.url)
    create_snapshot(b"new")
    wait_for_files(snapshot, {"events/p/f": b"part", "events/a/b.txt": b"new"})
    cluster.run_cli("snapshot", "delete", "daily", "--server", writer.url)
    assert list(snapshot.parent.iterdir()) == []


def test_open_file_of_a_deleted_snapshot_is_stale_and_not_damaged(writer):
    writer.client.insert_part("events", "p", make_part_files("seed", size=3 * MIB))
    writer.client.create_snapshot("daily")
    with (writer.mount / ".snapshots/daily/events/p/c0.bin").open("rb") as stream:
        writer.client.delete_snapshot("daily")
        with expect_errno(errno.ESTALE):
            stream.read()


def test_concurrent_processes_get_every_reply_and_leave_no_file_open(writer):
    files = {f"f{index:03}": f"content-{index}".encode() for index in range(200)}
    directories = [writer.mount / f"events/p{index}" for index in range(32)]
    map_in_parallel(lambda path: writer.client.insert_part("events", path.name, files), directories)
    wait_until(lambda: all(path.exists() for path in directories), "every part is visible")

    outputs = map_in_parallel(
        lambda path: subprocess.check_output(["cat", *[*files] * 5], cwd=path),
        directories,
        thread_count=len(directories),
    )

    assert set(outputs) == {b"".join(files.values()) * 5}
    wait_until(lambda: get_metric(writer, "mount_open_nodes") == 0, "every file is closed")


def test_open_file_pins_its_part_beyond_the_grace_window(cluster, writer, reader):
    files = make_part_files("seed", size=3 * MIB)
    writer.client.insert_part("events", "p", files)
    path = reader.mount / "events/p/c0.bin"
    wait_until(path.exists, "the part is followed")

    with path.open("rb") as stream:
        writer.client.drop_part("events", "p")
        wait_until(lambda: not path.exists(), "the drop is followed")
        collect_dead_blobs(writer)
        collect_dead_blobs(writer)
        assert stream.read() == files["c0.bin"]
    assert_all_blobs_are_collected(cluster, writer)
