"""A table that the member cannot claim fails only its own changes on the mount."""

import errno

from mount_support import expect_errno, read_files, sync_path, write_files


def test_read_only_member_refuses_a_new_table_and_writes_its_own(cluster):
    member = cluster.start_member("reader", mount=True)
    write_files(member.mount, {"events/rows": b"rows"})
    (member.mount / "empty").mkdir()
    sync_path(member.mount)
    member.command.append("--read-only")
    member.restart()

    with expect_errno(errno.EROFS):
        (member.mount / "new").mkdir()
    with expect_errno(errno.EROFS):
        (member.mount / "events").rename(member.mount / "new")
    with expect_errno(errno.EROFS):
        (member.mount / "empty/rows").touch()
    with expect_errno(errno.EROFS):
        (member.mount / "events/rows").rename(member.mount / "empty/rows")
    (member.mount / "empty").rmdir()
    files = {"events/other": b"other", "file": b"file"}
    write_files(member.mount, files)
    sync_path(member.mount)
    member.restart(empty_disk=True)
    assert read_files(member.mount) == files | {"events/rows": b"rows"}
