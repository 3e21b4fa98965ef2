"""The cache of an unpickled fsspec file belongs to the version that was opened."""

import pickle
from contextlib import suppress

import pytest

from blobpool import ConflictError
from blobpool.filesystem import BlobpoolFileSystem


@pytest.mark.parametrize(("cache_type", "new_content"), [("readahead", b"B"), ("all", b"BBBB")])
def test_unpickled_file_reads_its_version_or_raises(member, cache_type, new_content):
    member.client.insert_part("events", "p1", {"data": b"AAAA"})
    file = BlobpoolFileSystem(server=member.url).open("events/p1/data", cache_type=cache_type)
    assert file.read(2) == b"AA"
    pickled_file = pickle.dumps(file)
    member.client.insert_part("events", "p1", {"data": new_content}, replace=["p1"])
    with suppress(ConflictError):
        assert pickle.loads(pickled_file).read() == b"AA"
