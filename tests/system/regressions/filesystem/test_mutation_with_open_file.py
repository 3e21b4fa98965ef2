"""A mutation of a part keeps the mount's writes to the files that it has not changed."""

import errno
import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from blobpool import ConflictError
from harness import BLOB_PREFIX, wait_until
from mount_support import expect_errno, read_files, sync_path
from s3_support import MIB


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, arguments=["--no-gc"])


def mutate_part(member, files, **arguments):
    member.client.insert_part("events", "part", files, base="part", replace=["part"], **arguments)


def read_stored_files(member):
    files = member.client.read_part("events", "part")
    files.pop(".blobpool-metadata", None)
    return files


@pytest.mark.parametrize("size", [3, 5 * MIB])
@pytest.mark.parametrize(("name", "mode"), [("a/old", "ab"), ("a/old", "r+b"), ("a/new", "wb")])
def test_writes_around_mutations_of_other_files_are_stored(member, name, mode, size):
    generator = random.Random(1)
    expected = {"a/old": generator.randbytes(size * 3)}
    member.client.insert_part("events", "part", expected)
    part = member.mount / "events/part"
    written = b""
    with (part / name).open(mode, buffering=0) as file:
        for index in range(2):
            written += generator.randbytes(size)
            file.write(written[-size:])
            expected[f"other_{index}"] = b"rows"
            mutate_part(member, {f"other_{index}": b"rows"})
            assert (part / f"other_{index}").read_bytes() == b"rows"
    sync_path(part)
    previous = expected.get(name, b"")
    expected[name] = previous + written if mode == "ab" else written + previous[len(written) :]
    assert read_stored_files(member) == read_files(part) == expected


@pytest.mark.parametrize("is_removed", [False, True])
def test_mutation_of_the_open_file_supersedes_only_that(member, is_removed):
    member.client.insert_part("events", "part", {"changed": b"old", "kept": b"old"})
    part = member.mount / "events/part"
    mutated_files = {"other": b"rows"} if is_removed else {"changed": b"api"}
    with (
        (part / "changed").open("ab", buffering=0) as changed,
        (part / "kept").open("ab", buffering=0) as kept,
    ):
        changed.write(b"+")
        kept.write(b"+")
        mutate_part(member, mutated_files, remove=["changed"] if is_removed else [])
        with expect_errno(errno.ESTALE):
            os.fsync(changed.fileno())
        os.fsync(kept.fileno())
    assert read_stored_files(member) == {"kept": b"old+", **mutated_files}


@pytest.mark.parametrize("is_killed", [False, True])
def test_write_is_kept_while_the_new_version_is_unreadable(cluster, member, is_killed):
    member.client.insert_part("events", "part", {"file": b"old", "other": b"old"})
    part = member.mount / "events/part"
    # The mutation then rewrites the part's metadata file, which the mount must read. It has only
    # the record of "file". The mount caches what it commits, so it must never commit that content.
    for name in ("other", "file"):
        (part / name).chmod(0o600)
        sync_path(part)
    read_stored_files(member)
    # The head would carry a smaller blob, which is read from memory until its PUT is confirmed.
    new_content = random.Random(1).randbytes(MIB)
    with (part / "file").open("ab", buffering=0) as file:
        file.write(b"1")
        with cluster.emulator.inject_fault("throttle", operations=["get"], key_prefix=BLOB_PREFIX):
            mutate_part(member, {"other": new_content})
            with expect_errno(errno.EAGAIN):
                list(part.iterdir())
            file.write(b"2")
            if is_killed:
                member.kill()
        if is_killed:
            member.restart(keep_mount=True)

    def try_fsync():
        with suppress(BlockingIOError):
            sync_path(part)
            return True

    wait_until(try_fsync, "fsync succeeds")
    assert read_stored_files(member) == {"file": b"old12", "other": new_content}


@pytest.mark.parametrize("is_applied", [False, True])
def test_write_beside_a_mutation_is_stored_after_a_kill(member, is_applied):
    member.client.insert_part("events", "part", {"file": b"old"})
    part = member.mount / "events/part"
    with (part / "file").open("ab", buffering=0) as file:
        file.write(b"1")
        mutate_part(member, {"other": b"rows"})
        if is_applied:
            assert (part / "other").exists()
        member.kill()
        member.restart(keep_mount=True)
        file.write(b"2")
        os.fsync(file.fileno())
    assert read_stored_files(member) == {"file": b"old12", "other": b"rows"}


def test_write_is_stored_after_a_commit_of_its_part_a_mutation_and_a_kill(member):
    member.client.insert_part("events", "part", {"file": b""})
    part = member.mount / "events/part"
    with (part / "file").open("ab", buffering=0) as file:
        for index in range(30):
            (part / f"mount_{index}").write_bytes(b"rows")
            file.write(bytes([index]))
            mutate_part(member, {f"api_{index}": b"rows"})
            member.kill()
            member.restart(keep_mount=True)
            os.fsync(file.fileno())
    assert read_stored_files(member)["file"] == bytes(range(30))


def test_concurrent_appends_and_mutations_are_all_stored(member):
    member.client.insert_part("events", "part", {"log": b""})
    path = member.mount / "events/part/log"
    record_count = 40

    def append_records():
        for index in range(record_count):
            with path.open("ab", buffering=0) as file:
                file.write(bytes([index]))
                if index % 2 == 0:
                    os.fsync(file.fileno())
                member.client.insert_part("other", f"part_{index}", {"file": b"rows"})

    expected = {"log": bytes(range(record_count))}
    with ThreadPoolExecutor() as executor:
        appends = executor.submit(append_records)
        while not appends.done():
            files = {f"other_{len(expected)}": b"rows"}
            try:
                mutate_part(member, files)
            except ConflictError:
                continue
            expected |= files
    appends.result()
    sync_path(path)
    assert read_stored_files(member) == expected
