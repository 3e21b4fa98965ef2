"""The command line and the Python client take names literally, and report outcomes exactly."""

import json
import signal
import subprocess
from pathlib import Path

import pytest

from blobpool import Client, InvalidArgumentError, NotFoundError, OutcomeUnknownError
from harness import BIN_DIRECTORY, make_environment, wait_until
from raw_api import send_request, write_directory
from stub_server import run_stub_server

FILES = {"data.bin": b"rows"}


def list_names(member):
    return [part.name for part in member.client.list_parts("events")]


def forward_request(handler, member):
    body = handler.read_body()
    if handler.headers.get("Transfer-Encoding") == "chunked":
        while size := int(handler.rfile.readline().strip() or b"0", 16):
            body += handler.rfile.read(size + 2)[:-2]
        handler.rfile.readline()
    names = ["Idempotency-Key", "Range"]
    headers = {name: handler.headers[name] for name in names if name in handler.headers}
    return send_request(member, handler.command, handler.path, body, headers)


def test_names_on_the_command_line_are_literal(cluster, member, tmp_path):
    directory = write_directory(tmp_path / "part", FILES)
    kept_names = ["1", "2", "[a]", "output"]
    for name in kept_names:
        member.client.insert_part("events", name, FILES)
    for name in ["[1,2]", "[1]", "[]", "[[aa]]", "{}", "%%", "++"]:
        for command in (
            ["drop", "events", name],
            ["insert", "events", "output", directory, f"--replace={name}"],
        ):
            cluster.run_cli("insert", "events", name, directory, "--server", member.url)
            assert list_names(member) == sorted([*kept_names, name])
            cluster.run_cli(*command, "--server", member.url)
            assert list_names(member) == kept_names


def test_follow_rule_in_the_configuration_is_literal(cluster, tmp_path):
    path = tmp_path / "member.toml"
    path.write_text('follow = ["[ab]*:t[0-9]"]\n')
    member = cluster.start_member("reader", arguments=["--config", str(path)])
    assert member.client.request_json("GET", "/v1/follows") == {"follows": ["[ab]*:t[0-9]"]}


def test_json_command_fails_normally_if_its_output_is_full(member):
    command = [BIN_DIRECTORY / "blobpool", "ls", "--json", "--server", member.url]
    with Path("/dev/full").open("wb") as output:
        assert subprocess.run(command, env=make_environment({}), stdout=output).returncode == 1


def test_download_is_repeated_if_it_breaks_before_its_first_byte(cluster, member):
    member.client.insert_part("events", "part", FILES)
    statuses = []

    def break_first_download(handler):
        reply = forward_request(handler, member)
        handler.close_connection = reply.status == 206 and 206 not in statuses
        statuses.append(reply.status)
        body = b"" if handler.close_connection else reply.body
        handler.send_reply(reply.status, body, dict(reply.headers))

    with run_stub_server(break_first_download) as url:
        result = cluster.run_cli("cat", "events", "part", "data.bin", "--server", url)
    assert (result.stdout, statuses.count(206)) == ("rows", 2)


def test_interrupted_export_leaves_no_file(cluster, member, tmp_path):
    member.client.insert_part("events", "part", FILES)
    directory = tmp_path / "output"
    directory.mkdir()

    def interrupt_download(handler):
        reply = forward_request(handler, member)
        if reply.status == 206:
            wait_until(lambda: processes, "the command has started")[0].send_signal(signal.SIGTERM)
        else:
            handler.send_reply(reply.status, reply.body)

    processes = []
    with run_stub_server(interrupt_download) as url:
        command = [
            BIN_DIRECTORY / "blobpool",
            "export",
            "events",
            "part",
            directory,
            "--server",
            url,
        ]
        processes.append(subprocess.Popen(command, env=make_environment({})))
        assert processes[0].wait() == -signal.SIGTERM
    assert list(directory.iterdir()) == []


@pytest.mark.parametrize("client_kind", ["python", "cli"])
def test_failed_retry_keeps_the_outcome_unknown(cluster, member, tmp_path, client_kind):
    directory = write_directory(tmp_path / "part", FILES)

    def lose_reply(handler):
        handler.close_connection = True
        if not list_names(member):
            forward_request(handler, member)
            (directory / "data.bin").write_bytes(b"more rows")
        else:
            handler.rfile.read()

    with run_stub_server(lose_reply) as url:
        if client_kind == "python":
            with Client(url) as client, pytest.raises(OutcomeUnknownError, match="changed size"):
                client.insert_part("events", "part", directory)
        else:
            arguments = ["insert", "events", "part", directory, "--json", "--server", url]
            result = cluster.run_cli(*arguments, check=False)
            assert json.loads(result.stdout)["error"]["code"] == "outcome_unknown"
    assert list_names(member) == ["part"]


def test_python_client_refuses_invalid_arguments(member, tmp_path, monkeypatch):
    client = member.client
    monkeypatch.chdir(write_directory(tmp_path / "unrelated", FILES))
    for files in [{"a\0b": b"x"}, {"a": b"x", "b/": bytes(2000)}, "", "absent"]:
        with pytest.raises(InvalidArgumentError):
            client.insert_part("events", "part", files)
    with pytest.raises(InvalidArgumentError):
        client.insert_part("events", "part", FILES, idempotency_key="a\nb")
    with pytest.raises(InvalidArgumentError):
        client.read_file("events", "part", "file", offset=-1)
    with pytest.raises(InvalidArgumentError):
        client.list_parts("\udcff")
    with pytest.raises(NotFoundError):
        client.read_file("events", "part", "file", length=0)
    assert list_names(member) == []


def test_collection_can_outlast_the_request_timeout(start_cluster):
    member = start_cluster(gc_grace="4s").start_member("writer")
    member.client.collect_garbage()
    with member.make_client(request_timeout=1, retry_timeout=0) as client:
        assert client.collect_garbage()


def test_unreadable_reply_to_a_write_is_no_refusal(cluster):
    with run_stub_server(lambda handler: handler.send_reply(200, b"{}")) as url:
        arguments = ["snapshot", "create", "nightly", "--json", "--server", url]
        result = cluster.run_cli(*arguments, check=False)
    assert json.loads(result.stdout)["error"]["code"] == "outcome_unknown"


def test_dry_run_of_a_collector_subcommand_is_refused(cluster):
    result = cluster.run_cli("gc", "--dry-run", "pause", *cluster.pool_arguments, check=False)
    status = cluster.run_cli("gc", "status", "--json", *cluster.pool_arguments)
    assert not json.loads(status.stdout)["is_paused"]
    assert result.returncode == 2 and "--dry-run" in result.stderr


def test_repair_is_not_repeated_after_a_lost_connection():
    request_paths = []

    def close_first_connection(handler):
        request_paths.append(handler.path)
        handler.close_connection = True
        if len(request_paths) > 1:
            handler.send_reply(200, b"{}")

    with run_stub_server(close_first_connection) as url, pytest.raises(OutcomeUnknownError):
        Client(url).repair_pool()
