"""The gateway and the mount agree on a directory that becomes a part, or is split."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from known_bugs import xfail_known_bug
from mount_objects import get_object, put_object
from mount_support import read_files, sync_path, write_files


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def test_object_under_a_synchronized_directory_is_visible(member):
    directory = member.mount / "events/day"
    write_files(directory, {"rows": b"mount"})
    sync_path(directory)
    put_object(member, "day/other", b"gateway")
    assert get_object(member, "day/other") == b"gateway"
    files = read_files(directory)
    with xfail_known_bug("implicit_part_hides_new_object"):
        assert files == {"rows": b"mount", "other": b"gateway"}


@pytest.mark.parametrize("is_copied", [False, True])
def test_key_exists_while_its_directory_becomes_a_part_and_is_split(member, is_copied):
    gateway = member.make_gateway_client()

    def read_key(key, is_stopped):
        while not is_stopped.is_set():
            try:
                if is_copied:
                    gateway.copy_object(Bucket="other", Key="copy", CopySource=f"events/{key}")
                else:
                    assert gateway.get_object(Bucket="events", Key=key)["Body"].read() == b"rows"
            except ClientError as error:
                if error.response["ResponseMetadata"]["HTTPStatusCode"] != 503:
                    raise

    with ThreadPoolExecutor() as executor:
        for index in range(100):
            directory = member.mount / f"events/day_{index}"
            write_files(directory, {"rows": b"rows"})
            sync_path(member.mount)
            is_stopped = threading.Event()
            reads = [executor.submit(read_key, f"day_{index}/rows", is_stopped) for _ in range(3)]
            try:
                sync_path(directory)
                (directory / "tmp_part").mkdir()
                sync_path(member.mount)
            finally:
                is_stopped.set()
            for read in reads:
                read.result()


def test_rename_to_delete_tmp_drops_a_subdirectory_of_a_synchronized_directory(member):
    directory = member.mount / "events/day"
    write_files(directory, {"p1/rows": b"dropped", "p2/rows": b"kept"})
    sync_path(directory)
    (directory / "p1").rename(directory / "delete_tmp_p1")
    listing = member.make_gateway_client().list_objects_v2(Bucket="events")
    with xfail_known_bug("discarded_directory_in_implicit_part_stays"):
        assert [entry["Key"] for entry in listing["Contents"]] == ["day/p2/rows"]


def test_dropped_part_stays_dropped_if_its_parent_is_moved_into_a_part(member):
    table = member.mount / "events"
    write_files(table, {"day/tmp_p1/rows": b"dropped", "archive/index": b"index"})
    (table / "day/tmp_p1").rename(table / "day/p1")
    (table / "day/p1").rename(table / "day/delete_tmp_p1")
    sync_path(table / "archive")
    (table / "day").rename(table / "archive/day")
    listing = member.make_gateway_client().list_objects_v2(Bucket="events")
    with xfail_known_bug("discarded_directory_in_implicit_part_stays"):
        assert [entry["Key"] for entry in listing["Contents"]] == ["archive/index"]
