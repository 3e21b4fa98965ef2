"""The mount keeps the names and attributes that other interfaces store."""

import errno
import os

import pytest

from harness import wait_until
from mount_support import expect_errno, read_files, sync_path, wait_for_files, write_files


@pytest.fixture
def writer(cluster):
    return cluster.start_member("writer", mount=True, gateway=True)


@pytest.mark.parametrize("padding_size", [1, 3930], ids=["short", "nearly_the_limit"])
def test_rename_keeps_the_metadata_of_an_object(writer, padding_size):
    s3, table = writer.make_gateway_client(), writer.mount / "events"
    fields = {
        "ContentType": "text/csv",
        "Metadata": {"owner": "a"},
        "CacheControl": "x" * padding_size,
    }
    reply = s3.put_object(Bucket="events", Key="a/old", Body=b"1", Tagging="k=v", **fields)
    fields["ETag"] = reply["ETag"]
    wait_for_files(table, {"a/old": b"1"})
    write_files(table / "part", {"file": b"2"})
    sync_path(table / "part")
    (table / "created").mkdir()

    for source, target, key in [
        ("a/old", "a/new", "a/new"),
        ("a", "b", "b/new"),
        ("b/new", "created/new", "created/new"),
        ("created", "renamed", "renamed/new"),
        ("renamed/new", "part/new", "part/new"),
    ]:
        (table / source).rename(table / target)
        (table / key).chmod(0o600)
        os.utime(table / key)
        sync_path(table / key)
        reply = s3.get_object(Bucket="events", Key=key)
        assert {name: reply.get(name) for name in fields} == fields, key
        assert reply["Body"].read() == b"1"
        tags = s3.get_object_tagging(Bucket="events", Key=key)["TagSet"]
        assert tags == [{"Key": "k", "Value": "v"}]

    (table / "part/new").write_bytes(b"3")
    sync_path(table / "part/new")
    writer.restart()
    assert read_files(table) == {"part/file": b"2", "part/new": b"3"}
    reply = writer.make_gateway_client().head_object(Bucket="events", Key="part/new")
    assert reply["ETag"] != fields["ETag"]


def test_each_table_has_a_directory_of_its_own(writer):
    directory_names = {
        "a/b": "a%2Fb",
        "a%2Fb": "a%252Fb",
        "a%252Fb": "a%25252Fb",
        "a%25b": "a%25b",
        "a%b": "a%b",
        "%/2F%": "%%2F2F%",
    }
    for table, name in directory_names.items():
        writer.client.insert_part(table, "p", {"file": table.encode()})
        wait_until((writer.mount / name / "p").exists, f"table={table} is in the mount")
        (writer.mount / name / "p").rename(writer.mount / name / "q")
    writer.client.create_snapshot("s%2F")

    for table, name in directory_names.items():
        expected = {"file": table.encode()}
        assert writer.client.read_part(table, "q") == expected
        assert read_files(writer.mount / ".snapshots/s%252F" / name / "q") == expected


def test_fsync_in_a_delete_tmp_directory_succeeds_only_if_the_file_is_stored(writer):
    table = writer.mount / "events"
    write_files(table, {"p/file": b"dropped"})
    (table / "p").rename(table / "delete_tmp_p")
    with expect_errno(errno.ESTALE):
        sync_path(table / "delete_tmp_p/file")

    write_files(table, {"delete_tmp_new/file": b"stored"})
    sync_path(table / "delete_tmp_new/file")
    writer.restart(empty_disk=True)

    assert read_files(table) == {"delete_tmp_new/file": b"stored"}
