"""What POSIX says about fsync, link counts and long names."""

import errno
import os

import pytest

from mount_support import expect_errno, read_files, sync_path, write_files


@pytest.mark.parametrize("synchronized_path", ["t/tmp_results/f", "t/tmp_results"])
def test_fsync_in_a_staging_directory_is_durable(cluster, synchronized_path):
    writer = cluster.start_member("writer", mount=True)
    files = {"t/tmp_results/f": b"1"}
    write_files(writer.mount, files)
    sync_path(writer.mount / synchronized_path)
    writer.kill()
    writer.restart()
    assert read_files(writer.mount) == files


def test_link_counts_and_overlong_name(cluster):
    table = cluster.start_member("writer", mount=True).mount / "t"
    write_files(table, {"a/f": b"", "b/f": b"", "f": b""})
    assert [(table / name).stat().st_nlink for name in ["", "a", "f"]] == [4, 2, 1]
    (table / "b").rename(table / "a/b")
    assert [(table / name).stat().st_nlink for name in ["", "a"]] == [3, 3]
    with (table / "f").open("wb", buffering=0) as stream:
        (table / "f").unlink()
        stream.write(b"1")
        assert os.fstat(stream.fileno()).st_nlink == 0
    with expect_errno(errno.ENAMETOOLONG):
        (table / ("x" * 256)).stat()
