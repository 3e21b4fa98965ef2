"""The Python client and fsspec raise an error instead of giving a wrong result."""

import array
import pickle
from contextlib import suppress

import pytest

from blobpool import ConflictError, InvalidArgumentError, NotFoundError
from blobpool.filesystem import BlobpoolFileSystem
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

    assert paths is None


def test_insert_stores_all_bytes_of_a_buffer_or_fails(member):
    content = memoryview(array.array("I", [1, 2, 3]))
    try:
        member.client.insert_part("t", "p", {"data": content})
    except InvalidArgumentError:
        return

    stored_content = member.client.read_file("t", "p", "data")
    assert stored_content == content.tobytes()


def test_insert_drops_the_parts_of_an_iterator_or_fails(member):
    member.client.insert_part("t", "input", {"data": b"1"})
    try:
        member.client.insert_part("t", "output", {"data": b"2"}, replace=iter(["input"]))
    except InvalidArgumentError:
        return

    parts = list_all_parts(member)
    assert parts == {("t", "output")}
