"""FUSE mounts of members."""

import subprocess
from pathlib import Path


def is_mounted(directory: Path) -> bool:
    """True for the stale mount of a dead process too."""
    lines = Path("/proc/self/mounts").read_text().splitlines()
    return any(line.split()[1] == str(directory).replace(" ", r"\040") for line in lines)


def detach_mount(directory: Path) -> None:
    while is_mounted(directory):
        subprocess.run(["fusermount3", "-uz", directory], check=True)
