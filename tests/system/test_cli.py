"""The commands that talk to a member, and `init`."""

import json
import os
import pty
import random
import subprocess

import pytest

from harness import BIN_DIRECTORY, BLOB_PREFIX, ReservedPort, make_environment
from raw_api import write_directory

FILES = {
    "data.bin": random.Random(4).randbytes(3_000_000),
    "empty": b"",
    "nested directory/é.txt": b"0123456789",
}


@pytest.fixture
def run_command(cluster, member):
    """Runs `blobpool` against `member`."""

    def run(*arguments, check=True):
        return cluster.run_cli(*arguments, check=check, environment={"BLOBPOOL_SERVER": member.url})

    return run


@pytest.fixture
def part_directory(tmp_path):
    return write_directory(tmp_path / "part", FILES)


def read_directory(directory):
    paths = filter(os.path.isfile, directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def assert_failure(result, exit_status, cause):
    assert result.returncode == exit_status, result.stderr
    assert cause in result.stderr


def test_insert_list_cat_export_and_drop(run_command, part_directory, tmp_path):
    assert run_command("insert", "events", "p1", part_directory).stdout.startswith("inserted")
    repeated = json.loads(
        run_command("insert", "events", "p1", f"{part_directory}/", "--json").stdout
    )
    assert (repeated["is_created"], repeated["bytes"]) == (False, 3_000_010)

    assert run_command("ls").stdout.splitlines()[1].split() == ["events", "1", "2.9", "MiB"]
    assert json.loads(run_command("--json", "ls", "events").stdout)["parts"][0]["name"] == "p1"
    assert "nested directory/é.txt" in run_command("ls", "events", "p1").stdout
    cat = ["cat", "events", "p1", "nested directory/é.txt"]
    assert run_command(*cat).stdout == "0123456789"
    assert run_command(*cat, "--offset", "2", "--length", "3").stdout == "234"
    assert run_command("cat", "events", "p1", "empty").stdout == ""

    run_command("export", "events", "p1", f"{tmp_path}/new/copy/")
    assert read_directory(tmp_path / "new/copy") == FILES
    assert os.listdir(tmp_path / "new") == ["copy"]
    (tmp_path / "existing").mkdir()
    inode = (tmp_path / "existing").stat().st_ino
    run_command("export", "events", "p1", tmp_path / "existing")
    assert read_directory(tmp_path / "existing") == FILES
    assert (tmp_path / "existing").stat().st_ino == inode

    run_command("drop", "events", "p1", "absent")
    assert json.loads(run_command("ls", "--json").stdout) == {"tables": []}


def test_merge_mutate_rename_and_relink(cluster, member, run_command, part_directory, tmp_path):
    for name in ["p1", "p2"]:
        run_command("insert", "events", name, part_directory)
    run_command("insert", "--replace", "p1", "--replace", "p2", "events", "p3", part_directory)
    changes = write_directory(tmp_path / "changes", {"empty": b"new"})
    run_command("insert", "events", "p4", changes, "--base", "p3", "--remove", "data.bin")
    for _ in ("first attempt", "repetition"):
        run_command("rename", "events", "p4", "p5", "--idempotency-key", "rename-p4")
    run_command("rename", "events", "p3", "p3", "--to-table", "archive")
    reader = cluster.start_member("reader")
    run_command("relink", "writer", "events", "p5", "--server", reader.url)

    assert [part.name for part in member.client.list_parts("events")] == ["p5"]
    assert member.client.read_part("archive", "p3") == FILES
    expected_files = {"empty": b"new", "nested directory/é.txt": b"0123456789"}
    assert reader.client.read_part("events", "p5") == expected_files


def test_snapshot_commands(member, run_command):
    member.client.insert_part("events", "p1", {"a": b"1"})
    member.client.insert_part("other", "p1", {"a": b"22"})
    run_command("snapshot", "create", "before/merge", "--table", "events")
    member.client.insert_part("events", "p2", {"a": b"3"}, replace=["p1"])

    snapshot = {"name": "before/merge", "table_count": 1, "part_count": 1, "bytes": 1}
    assert json.loads(run_command("snapshot", "ls", "--json").stdout) == {"snapshots": [snapshot]}
    run_command("snapshot", "restore", "before/merge")
    assert [part.name for part in member.client.list_parts("events")] == ["p1"]
    run_command("snapshot", "delete", "before/merge")
    assert_failure(run_command("snapshot", "restore", "before/merge", check=False), 1, "not_found")


def test_errors_have_their_exit_status(member, run_command, part_directory, tmp_path):
    member.client.insert_part("events", "p1", {"a": b"1"})
    (tmp_path / "nothing").mkdir()
    (tmp_path / "special").mkdir()
    os.mkfifo(tmp_path / "special/pipe")
    unused_port = ReservedPort()
    for arguments, exit_status, cause in [
        ([], 2, "SUBCOMMAND"),
        (["snapshot"], 2, "restore"),
        (["frobnicate"], 2, "frobnicate"),
        (["insert", "events"], 2, "part"),
        (["insert", "events", "p2", tmp_path / "absent"], 2, "absent"),
        (["ls", "--retry-timeout", "5"], 2, "duration"),
        (["ls", "--server", "ftp://127.0.0.1"], 2, "ftp://"),
        (["insert", "events", "p2", tmp_path / "nothing"], 1, "no files"),
        (["insert", "events", "p2", tmp_path / "special"], 1, "pipe"),
        (["insert", "events", "p1", part_directory], 1, "conflict"),
        (["ls", "events", "absent"], 1, "not_found"),
        (["cat", "events", "p1", "absent"], 1, "not_found"),
        (["cat", "events", "p1", "a", "--offset", "2"], 1, "invalid_range"),
        (["export", "events", "p1", part_directory], 1, "not an empty directory"),
        (["ls", "--server", unused_port.url, "--retry-timeout", "100ms"], 75, "refused"),
        (["status", "--server", unused_port.url], 75, "refused"),
    ]:
        result = run_command(*arguments, check=False)
        assert_failure(result, exit_status, cause)
        assert result.stdout == ""
    error = json.loads(run_command("ls", "events", "absent", "--json", check=False).stdout)["error"]
    assert (error["code"], error["transient"]) == ("not_found", False)
    assert read_directory(part_directory) == FILES


def test_names_cannot_inject_terminal_escapes(member, run_command):
    member.client.insert_part("\x1b[2Jevents\n", "p1", {"a": b"1"})
    assert r'"\x1b[2Jevents\n"' in run_command("ls").stdout


def test_failed_export_leaves_nothing(cluster, member, run_command, tmp_path):
    member.client.insert_part("events", "p1", FILES)
    reader = cluster.start_member("reader", follow=["writer"])
    reader.client.get_part("events", "p1")
    (tmp_path / "output").mkdir()

    with cluster.emulator.inject_fault("corrupt_body", key_prefix=BLOB_PREFIX):
        arguments = ["events", "p1", tmp_path / "output/p1", "--retry-timeout", "0s"]
        result = run_command("export", *arguments, "--server", reader.url, check=False)

    assert result.returncode != 0
    assert os.listdir(tmp_path / "output") == []


def test_insert_retries_until_the_member_is_back(member, part_directory):
    member.kill()
    command = [BIN_DIRECTORY / "blobpool", "insert", "events", "p1", part_directory]
    command += ["--server", member.url, "--retry-timeout", "80s"]
    with subprocess.Popen(command, env=make_environment({}), stderr=subprocess.PIPE) as process:
        assert b"retrying" in process.stderr.readline()
        member.start()
    assert process.returncode == 0
    assert member.client.read_part("events", "p1") == FILES


def test_long_work_shows_a_progress_bar_only_on_a_terminal(cluster, member, run_command, tmp_path):
    member.client.insert_part("events", "p1", FILES)
    reader = cluster.start_member("reader", follow=["writer"])
    command = [BIN_DIRECTORY / "blobpool", "export", "events", "p1", "--server", reader.url]
    reader.client.get_part("events", "p1")
    terminal, device = pty.openpty()

    with cluster.emulator.inject_fault("bandwidth", key_prefix=BLOB_PREFIX, bytes_per_second=3e6):
        subprocess.run([*command, tmp_path / "a"], stderr=device, env=make_environment({}))
    os.close(device)

    assert b"of 2.9 MiB" in os.read(terminal, 65536)
    assert run_command("export", "events", "p1", tmp_path / "b").stderr == ""


def test_status_shows_the_whole_pool_through_a_member_and_from_the_bucket(
    cluster, member, run_command
):
    reader = cluster.start_member("reader", follow=["writer", "writter"])
    # Otherwise the collector would fence the released head.
    cluster.run_cli("gc", "pause", "--server", member.url)
    cluster.start_member("stopped").terminate()
    position = member.client.insert_part("events", "p1", {"a": b"1"}).position
    reader.client.list_tables(min_position=position)

    for arguments in [[], cluster.pool_arguments]:
        report = json.loads(run_command("status", "--json", *arguments).stdout)
        assert report.get("member") == (None if arguments else "writer")
        assert {
            item["name"]: (item["state"], item.get("status", {}).get("part_count"))
            for item in report["members"]
        } == {"writer": ("live", 1), "reader": ("live", 1), "stopped": ("released", None)}
        assert report["collector"]["is_paused"] is True
    text = run_command("status").stdout
    assert "writer is live: 1 table, 1 part," in text
    assert 'reader follows "writter", which is not a member' in text

    with cluster.emulator.inject_fault("throttle", operations=["get"]):
        assert "unavailable" in run_command("status", "--timeout", "1s").stdout


def test_init_is_idempotent_and_serve_needs_a_pool(start_cluster, tmp_path):
    cluster = start_cluster(initialize=False)

    def run_init(*arguments):
        return cluster.run_cli("init", *cluster.pool_arguments, *arguments, check=False)

    serve = ["serve", *cluster.pool_arguments, "--member", "m", "--listen", "127.0.0.1:0"]
    assert_failure(cluster.run_cli(*serve, "--state-directory", tmp_path, check=False), 1, "init")
    assert_failure(run_init("--lease-ttl", "4s"), 2, "below 5s")
    assert_failure(run_init("--gc-grace", "soon"), 2, "duration")

    pool = json.loads(run_init("--lease-ttl", "5s", "--json").stdout)
    assert (pool["lease_ttl_seconds"], pool["gc_grace_seconds"]) == (5, 300)
    assert json.loads(run_init("--json").stdout) == pool
    assert_failure(run_init("--lease-ttl", "6s"), 1, "conflict")


def test_bash_completes_commands_and_options():
    def complete(*words):
        script = """source <("$0" completion bash); COMP_WORDS=("$0" "$@"); COMP_CWORD=$#
            _blobpool "$0" "${@: -1}"; echo "${COMPREPLY[@]}" """
        command = ["bash", "-c", script, BIN_DIRECTORY / "blobpool", *words]
        return subprocess.check_output(command, text=True).split()

    assert complete("snap") == ["snapshot"]
    assert complete("snapshot", "res") == ["restore"]
    assert complete("insert", "events", "--rep") == ["--replace"]
