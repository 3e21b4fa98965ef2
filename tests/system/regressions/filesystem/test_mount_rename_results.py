"""A rename on the mount publishes the written content, and changes no other ref."""

import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from mount_objects import get_object, list_part_names, put_object
from mount_support import publish_part, write_files
from s3_support import MIB


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def test_rename_publishes_the_writes_of_a_shared_mapping(member):
    staging = member.mount / "events/tmp_part"
    write_files(staging, {"file": bytes(4)})
    with (staging / "file").open("r+b") as file, mmap.mmap(file.fileno(), 4) as mapping:
        mapping[:] = b"rows"
        staging.rename(staging.with_name("part"))
        content = member.client.read_part("events", "part")["file"]
    assert content == b"rows"


@pytest.mark.parametrize("target", ["day/published", "published"])
def test_rename_of_a_file_publishes_the_writes_of_a_large_mapping(member, target):
    table = member.mount / "events"
    (table / "day").mkdir(parents=True)
    content = random.Random(1).randbytes(9 * MIB)
    with (table / "day/new").open("w+b") as file:
        file.truncate(len(content))
        mapping = mmap.mmap(file.fileno(), len(content))
    with mapping:
        mapping[:] = content
        (table / "day/new").rename(table / target)
        assert get_object(member, target) == content


@pytest.mark.parametrize("trigger", ["fsync", "restart"])
def test_rename_of_a_committed_staging_directory_publishes_its_open_files(member, trigger):
    staging = member.mount / "events/tmp_part"
    staging.mkdir(parents=True)
    with (staging / "file").open("wb", buffering=0) as file:
        file.write(b"first")
        if trigger == "fsync":
            os.fsync(file.fileno())
        else:
            assert member.terminate() == 0
            member.restart(keep_mount=True)
        file.write(b" second")
        staging.rename(staging.with_name("part"))
        assert member.client.read_part("events", "part") == {"file": b"first second"}


def test_rename_onto_an_empty_directory_keeps_the_hidden_object_with_its_name(member):
    put_object(member, "day/", b"")
    put_object(member, "day", b"rows")
    with suppress(OSError):
        publish_part(member.mount / "events", "day", {"file": b"other"})
    files = member.client.read_part("events", "day")
    assert files == {"object": b"rows"}


def test_first_part_of_a_table_is_published_after_an_overlapping_promotion(cluster, member):
    cluster.start_member("former").client.insert_part("other", "part", {"file": b"rows"})
    staging = member.mount / "events/tmp_part"
    staging.mkdir(parents=True)
    with ThreadPoolExecutor() as executor, (staging / "file").open("wb", buffering=0) as file:
        promotion = executor.submit(member.client.promote, "former")
        while not promotion.done():
            with suppress(BlockingIOError):
                file.write(b"row")
    promotion.result()
    staging.rename(staging.with_name("part"))
    part_names = list_part_names(member)
    assert part_names == ["part"]
