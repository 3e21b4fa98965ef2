"""A download through fsspec keeps the permissions of the file that it overwrites."""

import stat

from blobpool.filesystem import BlobpoolFileSystem


def test_get_file_keeps_the_mode_of_an_existing_file(member, tmp_path):
    member.client.insert_part("t", "p", {"data": b"1"})
    path = tmp_path / "data"
    path.touch()
    # No umask gives a new file this mode.
    path.chmod(0o700)

    BlobpoolFileSystem(member.url).get_file("t/p/data", str(path))

    assert path.read_bytes() == b"1"
    assert stat.S_IMODE(path.stat().st_mode) == 0o700
