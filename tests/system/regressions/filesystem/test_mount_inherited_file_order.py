"""The close of a file that a child process has inherited precedes the mount's later changes."""

import subprocess
from contextlib import ExitStack

from harness import wait_until
from mount_objects import list_part_names
from mount_support import read_files, sync_path, write_files


def test_crash_after_copy_and_unlink_keeps_the_copy(cluster):
    member = cluster.start_member("writer", mount=True)
    table = member.mount / "events"
    write_files(table, {"original": b"rows"})
    sync_path(table)
    with ExitStack() as stack:
        with (table / "copy").open("wb") as file:
            child = stack.enter_context(
                subprocess.Popen(["sleep", "600"], pass_fds=[file.fileno()])
            )
            stack.callback(child.kill)
            file.write(b"rows")
        (table / "original").unlink()
        wait_until(lambda: "original" not in list_part_names(member), "the unlink is committed")
        member.kill()
    member.restart()
    files = read_files(table)
    assert files == {"copy": b"rows"}
