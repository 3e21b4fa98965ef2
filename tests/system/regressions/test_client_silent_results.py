"""The Python client and fsspec raise an error instead of giving a wrong result."""

import array
import pickle
from contextlib import nullcontext, suppress

import pytest

from blobpool import ConflictError, InvalidArgumentError, NotFoundError
from blobpool.filesystem import BlobpoolFileSystem
from known_bugs import xfail_known_bug
from pool_checks import list_all_parts


@pytest.mark.parametrize("is_pickled", [False, True])
def test_open_file_reads_one_version(member, is_pickled):
    member.client.insert_part("t", "p", {"data": b"AAAA"})
    file = BlobpoolFileSystem(server=member.url).open("t/p/data", cache_type="none")
    content = file.read(2)
    pickled_file = pickle.dumps(file)
    member.client.insert_part("t", "p", {"data": b"BBBB"}, replace=["p"])

    with suppress(ConflictError):
        content += (pickle.loads(pickled_file) if is_pickled else file).read()

    with xfail_known_bug("pickled_file_joins_versions") if is_pickled else nullcontext():
        assert b"B" not in content


def test_glob_of_a_deleted_snapshot_is_not_empty(member):
    member.client.insert_part("t", "p", {"data": b"1"})
    member.client.create_snapshot("s")
    file_system = BlobpoolFileSystem(server=member.url, snapshot="s")
    assert file_system.glob("t/*/data") == ["t/p/data"]
    member.client.delete_snapshot("s")

    paths = None
    with suppress(FileNotFoundError, NotFoundError):
        paths = file_system.glob("t/*/data")

    with xfail_known_bug("glob_of_unknown_snapshot_is_empty"):
        assert paths is None


def test_insert_stores_all_bytes_of_a_buffer_or_fails(member):
    content = memoryview(array.array("I", [1, 2, 3]))
    try:
        member.client.insert_part("t", "p", {"data": content})
    except InvalidArgumentError:
        return

    stored_content = member.client.read_file("t", "p", "data")
    with xfail_known_bug("python_insert_misreads_arguments"):
        assert stored_content == content.tobytes()


def test_insert_drops_the_parts_of_an_iterator_or_fails(member):
    member.client.insert_part("t", "input", {"data": b"1"})
    try:
        member.client.insert_part("t", "output", {"data": b"2"}, replace=iter(["input"]))
    except InvalidArgumentError:
        return

    parts = list_all_parts(member)
    with xfail_known_bug("python_insert_misreads_arguments"):
        assert parts == {("t", "output")}
