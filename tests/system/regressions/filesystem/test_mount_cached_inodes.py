"""The inodes that the kernel has cached match their paths."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest

from harness import wait_until
from harness.process import get_peak_memory_mib
from mount_objects import get_object, put_object
from mount_support import publish_part, sync_path, wait_for_files, write_files


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


def load_other_parts(member):
    """Makes the member unload the part `events/p1`."""
    files = {f"column_{index}": b"x" for index in range(100)}
    for index in range(100):
        member.client.insert_part("other", f"p{index}", files)
        wait_until((member.mount / f"other/p{index}/column_0").exists, "the mount has the part")


@pytest.fixture
def small_member(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "128MiB"])
    publish_part(member.mount / "events", "p1", {"columns/data": b"rows"})
    return member


@pytest.mark.parametrize("is_part", [False, True])
def test_working_directory_outlasts_the_replacement_of_its_only_file(
    cluster, member, monkeypatch, is_part
):
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    if is_part:
        publish_part(member.mount / "events", "day", {"reports/latest": b"1"})
    else:
        put_object(member, "day/reports/latest", b"1")
    directory = follower.mount / "events/day/reports"
    wait_for_files(directory, {"latest": b"1"})
    monkeypatch.chdir(directory)
    write_files(member.mount, {"events/day/reports/latest": b"2"})
    wait_for_files(directory, {"latest": b"2"})
    assert Path("latest").read_bytes() == b"2"


def test_follower_reads_a_file_of_a_changing_part(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    part = member.mount / "events/day"
    publish_part(part.parent, "day", {"constant": b"constant"})
    path = follower.mount / "events/day/constant"
    wait_until(path.exists, "the follower has the file")

    def replace_files():
        for _ in range(300):
            (part / "state.new").write_bytes(os.urandom(100))
            (part / "state.new").rename(part / "state")

    with ThreadPoolExecutor() as executor:
        replacements = executor.submit(replace_files)
        while not replacements.done():
            assert path.read_bytes() == b"constant"
            assert path in path.parent.iterdir()
        replacements.result()


def test_working_directory_outlasts_the_unloading_of_its_part(small_member, monkeypatch):
    monkeypatch.chdir(small_member.mount / "events/p1/columns")
    load_other_parts(small_member)
    assert Path("data").read_bytes() == b"rows"


def test_entries_can_be_created_in_an_unloaded_part(small_member):
    directory = small_member.mount / "events/p1/columns"
    (directory / "data").read_bytes()
    load_other_parts(small_member)
    (directory / "directory").mkdir()
    (directory / "symlink").symlink_to("data")
    os.link(directory / "data", directory / "link")


@pytest.mark.parametrize("is_changing", [False, True])
def test_open_directories_stay_within_the_memory_limit(cluster, is_changing):
    member = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "256MiB"])
    table = member.mount / "events"
    table.mkdir()
    for index in range(20_000):
        (table / f"measurements_{index:08}.parquet").touch()
    sync_path(table)
    initial_mib = get_peak_memory_mib(member)
    with ExitStack() as streams:
        stream_count = 0
        with pytest.raises(OSError, match="allocate memory") if is_changing else nullcontext():
            for stream_count in range(200):
                if is_changing:
                    (table / f"new_{stream_count}").touch()
                next(streams.enter_context(os.scandir(table)))
        assert stream_count > 4
    assert len(os.listdir(table)) >= 20_000
    assert get_peak_memory_mib(member) < initial_mib + 128


def test_calls_by_path_do_not_use_a_replaced_open_file(member):
    gateway = member.make_gateway_client()
    table = member.mount / "events"
    write_files(table, {"linked": b"old content", "truncated": b"old content"})
    sync_path(table)
    with (table / "linked").open("rb"), (table / "truncated").open("rb"):
        for key in ("linked", "truncated"):
            gateway.put_object(Bucket="events", Key=key, Body=b"new content")
        os.link(table / "linked", table / "backup")
        os.truncate(table / "truncated", 3)
    sync_path(table)
    assert get_object(member, "backup") == b"new content"
    assert get_object(member, "truncated") == b"new"
