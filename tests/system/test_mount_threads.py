"""Large writes and reads, whose bytes are not copied on the mount's thread."""

import random
from pathlib import Path

from harness import map_in_parallel, wait_until
from mount_support import publish_part

CONTENT = random.Random(1).randbytes(2 << 20)


def get_received_byte_count(member):
    return sum(
        int((thread / "io").read_text().split()[1])
        for thread in Path(f"/proc/{member.pid}/task").iterdir()
        if (thread / "comm").read_text() == "receiver\n"
    )


def test_rename_commits_a_file_that_was_closed_just_before(cluster):
    writer = cluster.start_member("writer", mount=True)

    def write_table(table):
        directory = writer.mount / table
        directory.mkdir()
        (directory / "marker0").touch()
        for index in range(10):
            (directory / f"file{index}").write_bytes(CONTENT[index:])
            (directory / f"marker{index}").rename(directory / f"marker{index + 1}")
            assert [*writer.client.read_part(table, f"file{index}").values()] == [CONTENT[index:]]

    map_in_parallel(write_table, "abcdefgh", thread_count=8)
    assert get_received_byte_count(writer) > len(CONTENT)


def test_cache_file_that_is_damaged_after_an_open_is_not_served(cluster):
    writer = cluster.start_member("writer", mount=True)
    publish_part(writer.mount / "t", "p", {"a": CONTENT})
    [cache_file] = wait_until(
        lambda: list(writer.state_directory.glob("cache/*/*")), "the file is in the disk cache"
    )
    with (writer.mount / "t/p/a").open("rb") as stream:
        cache_file.write_bytes(bytes(len(CONTENT)))
        assert stream.read() == CONTENT
