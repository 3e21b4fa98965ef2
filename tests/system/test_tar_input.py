"""The body of an insert, as real tar programs write it and as it can go wrong."""

import gzip
import os
import random
import subprocess
import tarfile

import pytest

from harness import ROOT_DIRECTORY
from raw_api import (
    PART_PATH,
    assert_error,
    begin_upload,
    make_entry,
    make_tar,
    send_request,
    write_directory,
)

BSDTAR = ROOT_DIRECTORY / ".toolchain/bin/bsdtar"

FILES = {
    "data.bin": random.Random(1).randbytes(700_001),
    "empty": b"",
    "projection.proj/count.txt": b"7",
    "with space & 100%.txt": b"space",
    # The composed and the decomposed form are different names.
    "caf\u00e9": b"composed",
    "cafe\u0301": b"decomposed",
    "d" * 90 + "/" + "f" * 90: b"long",
}


def insert_tar(member, tar, part="p1"):
    reply = send_request(member, "PUT", f"/v1/tables/events/parts/{part}", tar)
    assert reply.status == 201, reply.body
    return member.client.read_part("events", part)


def run_tar(command, directory):
    environment = os.environ | {"LC_ALL": "C.UTF-8"}
    return subprocess.check_output([*command, "-cf", "-", "-C", directory, "."], env=environment)


def test_every_tar_dialect_gives_the_same_part(member, tmp_path):
    directory = write_directory(tmp_path / "part", FILES)
    formats = [tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT]
    tars = [make_tar(FILES, tar_format) for tar_format in formats]
    tars += [run_tar(["tar", f"--format={name}"], directory) for name in ["gnu", "ustar", "posix"]]
    tars += [run_tar([BSDTAR, f"--format={name}"], directory) for name in ["gnutar", "pax", "paxr"]]

    for index, tar in enumerate(tars):
        assert insert_tar(member, tar, f"p{index}") == FILES, index
    assert len({part.content_hash for part in member.client.list_parts("events")}) == 1


@pytest.mark.parametrize(
    "command",
    [
        ["tar", "--sparse", "--format=gnu"],
        ["tar", "--format=posix", "--sparse-version=0.0"],
        ["tar", "--format=posix", "--sparse-version=0.1"],
        ["tar", "--format=posix", "--sparse-version=1.0"],
        [BSDTAR],
    ],
)
def test_hard_links_and_sparse_files_are_stored_with_their_content(member, tmp_path, command):
    directory = write_directory(tmp_path / "part", FILES)
    os.link(directory / "data.bin", directory / "link.bin")
    for name, offsets in {"sparse.bin": [0, 3_000_000], "only_holes.bin": []}.items():
        with (directory / name).open("wb") as file:
            for offset in offsets:
                file.seek(offset)
                file.write(b"data")
            file.truncate(5_000_000)
    names = [*FILES, "link.bin", "sparse.bin", "only_holes.bin"]

    tar = run_tar(command, directory)

    assert len(tar) < 1_400_000
    assert insert_tar(member, tar) == {name: (directory / name).read_bytes() for name in names}


def test_chunked_body_in_small_pieces_is_accepted(member):
    tar = make_tar(FILES)
    assert insert_tar(member, (tar[i : i + 777] for i in range(0, len(tar), 777))) == FILES


def test_bad_tar_names_its_cause_and_commits_nothing(member):
    member.client.insert_part("events", "old", {"a": b"1"})
    valid = make_tar({"a": b"x" * 1000, "b": b"y" * 1000})
    cases = [
        (b"", "truncated"),
        (valid[:100], "truncated"),
        (valid[:900], "truncated"),
        (valid[:1536], "end-of-archive marker"),
        (valid[:3072], "end-of-archive marker"),
        (valid[:3584], "end-of-archive marker"),
        (valid[:1536] + b"c" + valid[1537:], "malformed tar at offset=1536"),
        (valid + valid, "data follows the end-of-archive marker"),
        (gzip.compress(make_tar(FILES)), "uncompressed"),
        (make_tar({"/etc/a": b"1"}), "absolute"),
        (make_tar({"a/../../b": b"1"}), ".."),
        (make_tar([("a", b"1"), make_entry("../d", tarfile.DIRTYPE)]), ".."),
        (make_tar([("a", b"1"), ("./a", b"1")]), "duplicate"),
        (make_tar([("a", b"1"), ("a/b", b"1")]), "both a file and a directory"),
        (make_tar([("a/b", b"1"), ("a", b"1")]), "both a file and a directory"),
        (make_tar([("a", b"1"), make_entry("b", tarfile.SYMTYPE, "a")]), "symbolic link"),
        (make_tar([make_entry("b", tarfile.LNKTYPE, "absent")]), "hard link"),
        (make_tar([make_entry("b", tarfile.LNKTYPE, "b")]), "hard link"),
        (make_tar([make_entry("b", tarfile.FIFOTYPE)]), "special file"),
        (make_tar({"n" * 1025: b"1"}), "1025 bytes"),
        (make_tar({"latin\udce9": b"1"}, tarfile.GNU_FORMAT), "UTF-8"),
        (make_tar({"/latin\udce9": b"1"}, tarfile.GNU_FORMAT), "absolute"),
    ]

    for body, cause in cases:
        reply = send_request(member, "PUT", f"{PART_PATH}?replace=old", body)
        assert_error(reply, 400, "invalid_argument", cause)
    assert [part.name for part in member.client.list_parts("events")] == ["old"]


def test_sparse_entry_above_the_limit_is_refused_before_it_is_expanded(member):
    entry = tarfile.TarInfo("huge")
    entry.pax_headers = {"GNU.sparse.size": str(2**50), "GNU.sparse.map": f"{2**50},0"}
    reply = send_request(member, "PUT", PART_PATH, make_tar([entry]))
    assert_error(reply, 413, "too_large", "max_hole_bytes")


def test_refusal_early_in_a_large_body_reaches_the_client(member):
    tar = make_tar({"../a": bytes(30_000_000)})
    assert_error(send_request(member, "PUT", PART_PATH, tar), 400, "invalid_argument", "..")


def test_disconnect_before_the_end_of_the_body_commits_nothing(member):
    # The first half is a whole archive, so only the HTTP framing shows the truncation.
    tar = make_tar(FILES)
    connection, _ = begin_upload(member, PART_PATH, tar + bytes(len(tar)))
    connection.sock.shutdown(1)

    assert connection.getresponse().status == 400
    assert member.client.list_tables() == []
