"""What the tests of the mount share."""

import errno
import os
import stat
from contextlib import contextmanager

import pytest
import urllib3
from prometheus_client.parser import text_string_to_metric_families

from harness import wait_until


def write_files(directory, files):
    for path, content in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)


def read_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def publish_part(table_directory, name, files):
    write_files(table_directory / f"tmp_{name}", files)
    (table_directory / f"tmp_{name}").rename(table_directory / name)


def sync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def describe_tree(directory):
    """Maps each path to its mode, its modification time, and its content or target."""

    def describe_entry(path):
        status = path.lstat()
        if stat.S_ISLNK(status.st_mode):
            return status.st_mode, status.st_mtime_ns, path.readlink()
        return status.st_mode, status.st_mtime_ns, path.is_file() and path.read_bytes()

    return {str(path.relative_to(directory)): describe_entry(path) for path in directory.rglob("*")}


def wait_for_files(directory, files):
    def has_files():
        try:
            return read_files(directory) == files
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ESTALE):
                raise
            return False

    wait_until(has_files, f"{directory} has the expected files")


def get_metric(member, name, **labels):
    """Returns the sum of the samples that have `labels`."""
    text = urllib3.request("GET", f"{member.url}/metrics").data.decode()
    return sum(
        sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == f"blobpool_{name}" and labels.items() <= sample.labels.items()
    )


@contextmanager
def expect_errno(error_number):
    with pytest.raises(OSError, match=os.strerror(error_number)):
        yield
