"""The mount answers only from a current tree, and its changes keep their order."""

import errno
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import map_in_parallel, wait_until
from mount_objects import (
    get_object,
    put_object,
)
from mount_support import (
    expect_errno,
    publish_part,
    read_files,
    sync_path,
    wait_for_files,
    write_files,
)


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


def create_large_table(cluster, table):
    """Returns the member `source`, with more refs than a follower copies one by one."""
    source = cluster.start_member("source", mount=True)
    write_files(source.mount / table, {"log": b"first;"})
    for index in range(20_000):
        os.close(os.open(f"{source.mount}/{table}/{index}", os.O_WRONLY | os.O_CREAT, 0o644))
    sync_path(source.mount / table)
    time.sleep(3)  # The source writes its checkpoint.
    return source


def stall_checkpoint_reads(cluster, member):
    cluster.emulator.add_fault(
        "stall",
        delay_seconds=0.5,
        operations=["get"],
        access_key=member.access_key,
        key_prefix="pool/logs/shared/",
    )


def test_change_through_the_mount_precedes_a_later_write_of_another_interface(start_cluster):
    member = start_cluster(latency="s3").start_member("writer", mount=True, gateway=True)
    table = member.mount / "events"
    gateway = member.make_gateway_client()
    for index in range(6):
        member.client.insert_part("events", "part", {"a": b"1"})
        wait_until((table / "part/a").exists, "the mount has the part")
        shutil.rmtree(table / "part")
        member.client.insert_part("events", "part", {"a": b"1"})
        sync_path(table)
        assert member.client.read_part("events", "part") == {"a": b"1"}
        for change_file in (Path.unlink, Path.touch):
            (table / "file").write_bytes(b"old")
            sync_path(table)
            change_file(table / "file")
            time.sleep(0.016 * index)
            gateway.put_object(Bucket="events", Key="file", Body=b"new")
            sync_path(table)
            assert get_object(member, "file") == b"new"


def test_open_file_stays_attached_while_a_large_source_is_added(start_cluster):
    cluster = start_cluster(latency="s3")
    create_large_table(cluster, "history")
    member = cluster.start_member("writer", mount=True, gateway=True)
    stall_checkpoint_reads(cluster, member)
    (member.mount / "events").mkdir()
    with (
        (member.mount / "events/log").open("ab", buffering=0) as file,
        ThreadPoolExecutor() as executor,
    ):

        def add_source():
            cluster.run_cli("follow", "add", "source:history", "--server", member.url)
            wait_until((member.mount / "history").exists, "the mount has the followed table")

        addition = executor.submit(add_source)
        is_complete = False
        while not is_complete:
            is_complete = addition.done()
            file.write(b"record\n")
            os.fsync(file.fileno())
            time.sleep(0.3)
        addition.result()
        assert len(get_object(member, "log")) == file.tell()


def test_promotion_returns_once_the_mount_has_the_table(cluster, member):
    create_large_table(cluster, "events")
    stall_checkpoint_reads(cluster, member)
    member.client.promote("source")
    assert (member.mount / "events/log").read_bytes() == b"first;"


def test_mount_has_every_acknowledged_insert(member):
    def insert_and_read(table):
        for index in range(300):
            member.client.insert_part(table, f"p{index}", {"a": b"1"})
            assert (member.mount / table / f"p{index}/a").read_bytes() == b"1"

    map_in_parallel(insert_and_read, [f"events_{index}" for index in range(8)])


def test_resumed_former_writer_omits_a_part_that_the_new_writer_has_dropped(cluster, member):
    follower = cluster.start_member("follower", follow=["writer"])
    member.client.insert_part("events", "p0", {"a": b"0"})
    table = member.mount / "events"
    wait_until(table.exists, "the mount has the table")
    publish_part(table, "p1", {"a": b"1"})
    time.sleep(0.2)
    member.kill()
    follower.client.promote("writer")
    follower.client.insert_part("events", "p2", {"a": b"1"}, replace=["p1"])
    member.restart(keep_mount=True)
    wait_for_files(table, {"p0/a": b"0", "p2/a": b"1"})


def test_replaced_process_refuses_opens_and_listings(cluster, member):
    table = member.mount / "events"
    write_files(table, {"data": b"old"})
    sync_path(table)
    (table / "data").read_bytes()
    standby = cluster.create_member("writer", gateway=True)
    standby.start()
    cluster.emulator.add_fault("throttle", access_key=member.access_key)
    standby.wait_until_live()
    put_object(standby, "data", b"new")
    for call in (
        (table / "data").read_bytes,
        (table / "added").stat,
        lambda: list(table.iterdir()),
    ):
        with expect_errno(errno.EAGAIN):
            call()


def test_table_of_an_unreadable_source_does_not_go_back(cluster):
    writer = cluster.start_member("writer")
    [head_key] = cluster.store.list_objects("pool/heads/")
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    writer.client.insert_part("events", "p1", {"a": b"first"})
    time.sleep(4)  # The follower commits its relink.
    table = follower.mount / "events"
    writer.client.insert_part("events", "p2", {"a": b"merged"}, replace=["p1"])
    wait_until((table / "p2/a").exists, "the follower has p2", interval=0.002)
    follower.kill()
    writer.terminate()
    with cluster.emulator.inject_fault("throttle", key_prefix=head_key):
        follower.restart(keep_mount=True)
        with suppress(BlockingIOError):
            assert list(table.iterdir()) == [table / "p2"]


def test_empty_conflicted_file_cannot_be_opened(cluster):
    writers = [cluster.start_member(name, gateway=True) for name in "ab"]
    follower = cluster.start_member("follower", follow=["a", "b"], mount=True)
    for writer in writers:
        for key in "ab":
            put_object(writer, key, b"" if key == writer.name else b"rows")
    wait_until((follower.mount / "events").exists, "the follower has the table")
    wait_until(
        lambda: sum(part.is_conflicted for part in follower.client.list_parts("events")) == 2,
        "both keys are conflicted",
    )
    for key in "ab":
        with expect_errno(errno.EIO):
            (follower.mount / "events" / key).read_bytes()


def test_file_that_a_mutation_has_removed_is_absent(member):
    staging = member.mount / "events/tmp_p1"
    write_files(staging, {"kept": b"1", "removed": b"2"})
    (staging / "removed").chmod(0o600)
    staging.rename(staging.with_name("p1"))
    member.client.insert_part("events", "p2", {}, base="p1", remove=["removed"])
    wait_until(staging.with_name("p2").exists, "the mount has the part")
    assert read_files(staging.with_name("p2")) == {"kept": b"1"}


def test_recreated_snapshot_is_current(member):
    table = member.mount / ".snapshots/latest/events"
    for index in range(3):
        files = {"data": str(index).encode()}
        member.client.insert_part("events", "p1", files)
        member.client.create_snapshot("latest")
        assert (table / "p1/data").read_bytes() == files["data"]
        assert read_files(table / "p1") == files
        member.client.delete_snapshot("latest")
        member.client.drop_part("events", "p1")
