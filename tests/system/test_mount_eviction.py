"""A mount evicts idle tables, and programs do not notice."""

import subprocess

from harness import wait_until
from mount_support import get_metric, read_files, sync_path, write_files

# The mount of a member with the least memory limit has room for two such tables.
FILES = {f"directory/{index}": str(index).encode() for index in range(900)}


def test_working_directory_shows_the_changes_of_its_evicted_table(cluster):
    member = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "64MiB"])
    first_table = member.mount / "a"
    write_files(first_table, FILES)
    sync_path(first_table)
    member.restart()
    with subprocess.Popen(
        ["sh", "-c", "read line; cat 7 new/f"],
        cwd=first_table / "directory",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as shell:
        for table in "bc":
            write_files(member.mount / table, FILES)
        wait_until(lambda: get_metric(member, "mount_nodes") < 3 * len(FILES), "a is evicted")
        member.client.insert_part("a", "directory/new", {"f": b" new"})
        assert shell.communicate(b"\n")[0] == b"7 new"
    assert read_files(member.mount / "b") == FILES
