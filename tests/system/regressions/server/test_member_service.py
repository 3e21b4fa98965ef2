"""Restarts and reloads of a member, under the packaged service unit and behind HAProxy."""

import ctypes
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import psutil
import pytest

from harness import ROOT_DIRECTORY, wait_until
from harness.haproxy import HAPROXY, HAProxy

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_O_TRACEEXIT = 64


def call_ptrace(request, process_id, data=0):
    libc = ctypes.CDLL(None, use_errno=True)
    libc.ptrace.argtypes = [ctypes.c_long] * 4
    assert libc.ptrace(request, process_id, 0, data) == 0, os.strerror(ctypes.get_errno())


def test_restart_waits_for_the_exit_of_the_killed_process(cluster, member):
    next_process = cluster.create_member("writer")
    next_process.command = member.command
    call_ptrace(PTRACE_SEIZE, member.pid, PTRACE_O_TRACEEXIT)
    os.kill(member.pid, signal.SIGKILL)
    assert os.WIFSTOPPED(os.waitpid(member.pid, 0)[1])
    try:
        next_process.start()
        wait_until(
            lambda: "waiting_for_exit" in next_process.read_log() or not next_process.is_running(),
            "the next process waits or fails",
        )
    finally:
        call_ptrace(PTRACE_DETACH, member.pid)
    member.kill()
    next_process.require_running()
    assert member.client.insert_part("events", "p1", {"data": b"x"}).is_created


def test_reload_reports_a_changed_clickhouse_password(cluster, tmp_path):
    path = tmp_path / "member.toml"
    path.write_text('clickhouse-password = "old-password"\n')
    member = cluster.start_member("writer", arguments=["--config", str(path)])
    path.write_text('clickhouse-password = "new-password"\n')
    member.send_signal(signal.SIGHUP)
    wait_until(lambda: "configuration_reloaded" in member.read_log(), "the reload has ended")
    assert "keys=clickhouse-password" in member.read_log()
    assert "new-password" not in member.read_log()


def test_mount_outlasts_the_signals_that_stop_the_service(cluster):
    member = cluster.start_member("writer", mount=True)
    (member.mount / "file").write_bytes(b"content")
    unit = (ROOT_DIRECTORY / "packaging/blobpool-mount.conf").read_text()
    [supervisor] = psutil.Process(member.pid).children()
    with (member.mount / "file").open("ab", buffering=0) as file:
        member.terminate()
        if not re.search("^KillMode=process$", unit, re.MULTILINE):
            supervisor.terminate()
        member.restart(keep_mount=True)
        file.write(b" and more")
        os.fsync(file.fileno())
    assert (member.mount / "file").read_bytes() == b"content and more"


@pytest.fixture
def servers(fleet, require_tool):
    require_tool(HAPROXY)
    writer, reader = fleet.start_servers({"db1": [], "db2": ["db1"]})
    writer.run_query("CREATE DATABASE d")
    writer.run_query("CREATE TABLE d.t (id UInt64) ORDER BY id")
    wait_until(lambda: writer.member.is_ready("write=d.t"), "db1 writes the table")
    wait_until(lambda: reader.run_query("EXISTS d.t") == [[1]], "db2 has the table")
    wait_until(lambda: reader.member.is_ready("read"), "db2 is ready")
    return writer, reader


def test_haproxy_holds_an_insert_while_the_new_writer_restarts(servers):
    new_writer = servers[1]
    with HAProxy(servers, "d.t") as proxy, ThreadPoolExecutor(1) as executor:
        proxy.writer.run_query("INSERT INTO d.t VALUES (1)")
        new_writer.member.client.promote("db1")
        wait_until(lambda: "writer/server-db2 is UP" in proxy.read_log(), "HAProxy notices")
        log_size = len(proxy.read_log())
        new_writer.member.terminate()
        wait_until(
            lambda: "writer/server-db2 is DOWN" in proxy.read_log()[log_size:], "HAProxy notices"
        )
        insert = executor.submit(proxy.writer.run_query, "INSERT INTO d.t VALUES (2)")
        wait([insert], timeout=1)
        new_writer.member.restart(keep_mount=True)
        insert.result()
    assert new_writer.run_query("SELECT id FROM d.t ORDER BY id") == [[1], [2]]


def test_haproxy_repeats_a_large_query(servers):
    query = f"SELECT sleep(3) + length('{'x' * 200_000}') AS size"
    listing = "SELECT 1 FROM system.processes WHERE startsWith(query, 'SELECT sleep')"
    with HAProxy(servers, "d.t") as proxy, ThreadPoolExecutor(4) as executor:
        results = [executor.submit(proxy.reader.run_query, query) for _ in range(4)]
        wait_until(lambda: servers[1].run_query(listing), "db2 runs a query")
        servers[1].kill()
        assert [result.result() for result in results] == [[[200_000]]] * 4
