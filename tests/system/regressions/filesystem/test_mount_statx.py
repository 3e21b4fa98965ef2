"""The mount answers a statx that asks for the time of birth."""

import subprocess


def test_stat_command_returns(cluster):
    member = cluster.start_member("writer", mount=True)
    (member.mount / "file").write_bytes(b"rows")
    command = ["timeout", "--signal=KILL", "60", "stat", "--format=%s %W", member.mount / "file"]
    assert subprocess.check_output(command, text=True) == "4 0\n"
