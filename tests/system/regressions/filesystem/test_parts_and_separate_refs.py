"""A directory on the mount never changes between one part and separate refs."""

import errno
import os
import subprocess
from contextlib import suppress

import pytest
from botocore.exceptions import ClientError

from blobpool import ConflictError
from harness import wait_until
from mount_objects import get_object, list_part_names, put_object
from mount_support import expect_errno, publish_part, read_files, sync_path, write_files
from pool_checks import restore_fixture


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def list_keys(member):
    listing = member.make_gateway_client().list_objects_v2(Bucket="events")
    return [entry["Key"] for entry in listing["Contents"]]


def test_new_directory_stays_separate_refs_through_fsync_link_and_rename(member):
    table = member.mount / "events"
    write_files(table / "new", {"rows": b"rows"})
    sync_path(table / "new")
    os.link(table / "new/rows", table / "new/link")
    (table / "new").rename(table / "day")
    assert list_part_names(member) == ["day/link", "day/rows"]


def test_object_under_a_synchronized_directory_is_visible(member):
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"mount"})
    sync_path(directory)
    put_object(member, "day/other", b"gateway")
    assert get_object(member, "day/other") == b"gateway"
    assert read_files(directory) == {"rows": b"mount", "other": b"gateway"}


def test_rename_to_delete_tmp_drops_a_subdirectory_of_a_synchronized_directory(member):
    directory = member.mount / "events/day"
    write_files(directory, {"p1/rows": b"dropped", "p2/rows": b"kept"})
    sync_path(directory)
    (directory / "p1").rename(directory / "delete_tmp_p1")
    assert list_keys(member) == ["day/p2/rows"]


def test_dropped_part_stays_dropped_if_its_parent_is_moved(member):
    table = member.mount / "events"
    publish_part(table / "day", "p1", {"rows": b"dropped"})
    (table / "day/p1").rename(table / "day/delete_tmp_p1")
    write_files(table, {"archive/index": b"index"})
    sync_path(table / "archive")
    (table / "day").rename(table / "archive/day")
    assert [key for key in list_keys(member) if not key.endswith("/")] == ["archive/index"]


def test_synchronized_directory_omits_a_staging_directory(member):
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"file"})
    sync_path(directory)
    # An implicit part accepted this name, and could then not be split.
    with suppress(ConflictError):
        member.client.insert_part("events", "day/rows", {"data": b"part"})
    write_files(directory / "tmp_p1", {"file": b"unfinished"})
    sync_path(member.mount)
    assert list_part_names(member) == ["day/rows"]


def test_followed_directory_descriptor_stays_valid_beside_a_staging_directory(cluster, member):
    reader = cluster.start_member("reader", mount=True, follow=["writer"])
    directory = member.mount / "events/day"
    write_files(directory / "p1", {"rows": b"rows"})
    sync_path(directory)

    def replicate_marker(name):
        (member.mount / "events" / name).touch()
        wait_until(lambda: os.access(reader.mount / "events" / name, os.F_OK), f"{name} exists")

    replicate_marker("before")
    descriptor = os.open(reader.mount / "events/day/p1", os.O_RDONLY | os.O_DIRECTORY)
    try:
        (directory / "tmp_p2").mkdir()
        replicate_marker("after")
        os.close(os.open("rows", os.O_RDONLY, dir_fd=descriptor))
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("name", ["tmp_index", "delete_tmp_index"])
def test_finished_part_refuses_a_staging_or_discarded_directory(member, name):
    table = member.mount / "events"
    files = {"index/data": b"index", "rows": b"rows"}
    publish_part(table, "p1", files)
    write_files(table / "outer/tmp_index", {"data": b"uncommitted"})
    (table / "outer/tmp_index").rename(table / "outer" / name)
    with expect_errno(errno.EPERM):
        (table / "p1" / name).mkdir()
    with expect_errno(errno.EPERM):
        (table / "p1/index").rename(table / "p1" / name)
    with expect_errno(errno.EPERM):
        (table / "outer").rename(table / "p1/outer")
    sync_path(member.mount)
    assert read_files(table / "p1") == member.client.read_part("events", "p1") == files


def test_synchronized_staging_directory_accepts_a_staging_name(member):
    staging = member.mount / "events/tmp_p1"
    write_files(staging, {"rows": b"rows"})
    sync_path(staging)
    write_files(staging, {"tmp_index/data": b"index"})
    (staging / "tmp_index").rename(staging / "index")
    staging.rename(staging.with_name("p1"))
    assert member.client.read_part("events", "p1") == {"index/data": b"index", "rows": b"rows"}


def test_part_becomes_a_table_only_by_a_copy(member):
    part = member.mount / "events/p1"
    publish_part(part.parent, "p1", {"rows": b"rows"})
    with expect_errno(errno.EXDEV):
        part.rename(member.mount / "table")
    assert member.client.read_part("events", "p1") == {"rows": b"rows"}
    subprocess.run(["mv", part, member.mount / "table"], check=True)
    sync_path(member.mount)
    assert "rows" in list_part_names(member, "table")


def test_ordinary_metadata_file_of_a_part_can_only_be_removed(member):
    directory = member.mount / "events/day"
    files = {".blobpool-metadata": b"old", "rows": b"file"}
    member.client.insert_part("events", "day", files)
    with expect_errno(errno.EPERM):
        (directory / ".blobpool-metadata").write_bytes(b"new")
    sync_path(member.mount)
    assert member.client.read_part("events", "day") == files
    (directory / ".blobpool-metadata").unlink()
    sync_path(member.mount)
    assert member.client.read_part("events", "day") == {"rows": b"file"}


@pytest.mark.parametrize("key", ["day/rows", "day/other", "day/nested/other", "day/"])
def test_gateway_refuses_a_key_under_a_part(member, key):
    publish_part(member.mount / "events", "day", {"rows": b"rows"})
    with pytest.raises(ClientError, match=r"AccessDenied.*HTTP API or the mount"):
        put_object(member, key, b"object")
    assert list_part_names(member) == ["day"]


def test_implicit_part_of_an_earlier_release_can_be_made_separate_refs(start_cluster):
    cluster = start_cluster(initialize=False)
    restore_fixture(cluster, "v2_implicit_part")
    member = cluster.start_member("writer", mount=True, gateway=True)
    directory = member.mount / "events/hiding"
    files = {"nested/rows": b"nested", "rows": b"hiding from the mount"}
    with expect_errno(errno.EPERM):
        (directory / "tmp_p1").mkdir()
    assert read_files(directory) == files
    assert get_object(member, "hiding/other") == b"from the gateway"
    files[".success"] = b"dotfile"
    write_files(directory, {".success": b"dotfile"})

    # The commands of src/filesystem/README.md.
    script = (
        "mv hiding hiding.part; mkdir -p hiding; "
        "find hiding.part -mindepth 1 -maxdepth 1 -exec mv -t hiding {} +; rmdir hiding.part"
    )
    subprocess.run(["sh", "-ec", script], cwd=directory.parent, check=True)
    publish_part(directory, "p1", {"data": b"part"})
    assert read_files(directory) == files | {"other": b"from the gateway", "p1/data": b"part"}
    marker = member.make_gateway_client().head_object(Bucket="events", Key="hiding/")
    assert marker["Metadata"] == {"owner": "etl"}
