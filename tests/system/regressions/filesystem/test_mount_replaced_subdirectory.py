"""`open` on the mount finds a file that has replaced a directory inside a part."""

from contextlib import suppress


def test_open_reads_file_that_has_replaced_directory_of_part(cluster):
    member = cluster.start_member("writer", mount=True)
    member.client.insert_part("events", "p1", {"index/data": b"old"})
    path = member.mount / "events/p1/index"
    assert (path / "data").read_bytes() == b"old"
    member.client.insert_part("events", "p1", {"index": b"new"}, replace=["p1"])
    content = None
    with suppress(IsADirectoryError):
        content = path.read_bytes()
    assert content == b"new"
