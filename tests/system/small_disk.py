"""A small file system for a state directory."""

import subprocess
from contextlib import contextmanager

import pytest

from s3_support import MIB

DISK_SIZE = 64 * MIB


@contextmanager
def mount_small_disk(directory, size=DISK_SIZE):
    directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
