"""A state directory on a disk that is smaller than --cache-size."""

import os
import random
import shutil
import subprocess

import pytest

from harness import wait_until
from raw_api import list_problem_kinds
from s3_support import MIB

DISK_SIZE = 64 * MIB


@pytest.fixture
def member(cluster):
    member = cluster.create_member("writer", mount=True, arguments=["--memory-limit", "256MiB"])
    directory = member.state_directory
    directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    try:
        member.restart()
        yield member
    finally:
        member.kill()
        subprocess.run(["umount", "--lazy", directory], check=True)


def get_free_bytes(directory):
    return shutil.disk_usage(directory).free


def test_cache_yields_its_space_to_the_mount(cluster, member):
    for index in range(40):
        files = {"a": random.Random(index).randbytes(4 * MIB)}
        member.client.insert_part("events", f"p{index}", files)
        assert member.client.read_part("events", f"p{index}") == files
    wait_until(
        lambda: DISK_SIZE / 8 <= get_free_bytes(member.state_directory) < DISK_SIZE / 2,
        "the cache fills the disk, except for the reserve",
    )
    wait_until(lambda: get_free_bytes(member.mount) > DISK_SIZE - MIB, "statfs counts the cache")
    assert list_problem_kinds(member) == []

    # While no blob can be uploaded, the file needs most of the disk.
    content = random.Random("spooled").randbytes(48 * MIB)
    path = member.mount / "events" / "spooled"
    with path.open("wb", buffering=0) as file:
        with cluster.emulator.inject_fault("throttle", key_prefix="pool/blobs/"):
            assert file.write(content) == len(content)
        os.fsync(file)
    member.restart()
    assert path.read_bytes() == content


def test_status_reports_a_disk_that_other_files_fill(member):
    filler = member.state_directory / "filler"
    filler.write_bytes(bytes(DISK_SIZE - MIB))
    wait_until(lambda: list_problem_kinds(member) == ["state_disk_full"], "the problem appears")
    filler.unlink()
    wait_until(lambda: not list_problem_kinds(member), "the problem ends")
