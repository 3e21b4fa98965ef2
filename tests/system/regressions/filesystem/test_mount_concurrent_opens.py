"""An open of a file on the mount neither fails nor commits while another program changes it."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from mount_objects import get_object, put_object
from mount_support import sync_path, write_files


@pytest.fixture
def member(cluster):
    return cluster.start_member("writer", mount=True, gateway=True, arguments=["--no-gc"])


def test_close_of_an_unwritten_descriptor_commits_no_partial_rewrite(member):
    put_object(member, "file", b"old")
    path = member.mount / "events/file"
    with path.open("wb", buffering=0) as file:
        file.write(b"first half")
        os.close(os.open(path, os.O_RDWR))
        sync_path(path.parent)
        content = get_object(member, "file")
    assert content == b"old"


def test_open_succeeds_while_renames_replace_the_file(member):
    directory = member.mount / "events/tmp_part"
    write_files(directory, {"file": b"rows"})

    def replace_repeatedly():
        for _ in range(2000):
            (directory / "next").write_bytes(b"rows")
            (directory / "next").rename(directory / "file")

    errors = set()
    with ThreadPoolExecutor() as executor:
        renames = executor.submit(replace_repeatedly)
        while not renames.done():
            try:
                assert (directory / "file").read_bytes() == b"rows"
            except OSError as error:
                errors.add(error.strerror)
    renames.result()
    assert not errors
