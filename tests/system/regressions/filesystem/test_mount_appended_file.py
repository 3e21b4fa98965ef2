"""A commit during an append has the file's content as of its last close."""

import random

from mount_support import sync_path, write_files

MIB = 1 << 20


def test_crash_during_append_keeps_the_closed_content(cluster):
    member = cluster.start_member("writer", mount=True)
    generator = random.Random(0)
    closed_content, appended_content = generator.randbytes(5 * MIB), generator.randbytes(9 * MIB)
    # Outside a staging directory, the append must begin within 100 ms of the close.
    directory = member.mount / "events/tmp_p1"
    write_files(directory, {"data": closed_content})
    with (directory / "data").open("ab", buffering=0) as file:
        file.write(appended_content)
        sync_path(directory)
        member.restart()
    content = (directory / "data").read_bytes()
    is_written_version = content in (closed_content, closed_content + appended_content)
    assert is_written_version, f"size={len(content)}"
