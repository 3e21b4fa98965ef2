"""Every view of the pool's health shows the same problems, with their causes."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOB_PREFIX, wait_until
from raw_api import list_problem_kinds, send_request


def wait_for_problem(observer, kind):
    """Returns the problem, and the entry of its member."""

    def find_problem():
        health = observer.client.request_json("GET", "/v1/health")
        entries = {entry["name"]: entry for entry in health["members"]}
        matches = (problem for problem in health["problems"] if problem["kind"] == kind)
        return next(((problem, entries[problem["member"]]) for problem in matches), None)

    return wait_until(find_problem, f"{observer} reports {kind}", interval=0.2)


def wait_until_healthy(observer):
    wait_until(
        lambda: observer.client.request_json("GET", "/v1/health")["is_healthy"],
        "the pool is healthy",
        interval=0.2,
    )


def test_standby_shows_the_problems_of_other_members(cluster, member):
    standby = cluster.start_member("writer", state="standby")
    wait_until_healthy(standby)
    cluster.start_member("reader", follow=["misspelled"])
    _, entry = wait_for_problem(standby, "source_unknown")
    assert (entry["name"], entry["condition"], entry["severity"]) == ("reader", "live", "warning")


def test_member_that_has_lost_the_bucket_is_not_dead(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    observer, isolated = cluster.start_member("observer"), cluster.start_member("isolated")
    with cluster.emulator.inject_fault("throttle", access_key=isolated.access_key):
        wait_until(
            lambda: observer.client.request_json("GET", "/v1/members")["members"][0]["is_dead"],
            "the lease has expired",
        )
        _, entry = wait_for_problem(observer, "store_unavailable")
        assert (entry["condition"], entry["is_dead"]) == ("lapsed", False)
        for arguments in [["--server", observer.url], cluster.pool_arguments]:
            output = cluster.run_cli("status", *arguments).stdout
            assert "the store is unavailable for isolated" in output
            assert "dead" not in output
        isolated.kill()
    assert wait_for_problem(observer, "member_dead")[1]["condition"] == "dead"


@pytest.mark.parametrize("name", ["writer", "reader"])
def test_every_view_reports_an_idle_clickhouse_that_is_down(fleet, name):
    observer = fleet.cluster.start_member("observer")
    [server] = fleet.start_servers({name: ["observer"] if name == "reader" else []})
    wait_until_healthy(observer)
    server.kill()

    problem, entry = wait_for_problem(observer, "clickhouse_unreachable")
    assert "Connection refused" in problem["message"]
    assert (entry["name"], entry["severity"]) == (name, "critical")
    assert list_problem_kinds(server.member) == ["clickhouse_unreachable"]
    output = fleet.cluster.run_cli("status", "--server", observer.url).stdout
    assert "Connection refused" in output.splitlines()[0]
    assert "live (unhealthy)" in output
    metrics = send_request(server.member, "GET", "/metrics").body.decode()
    assert 'blobpool_problems{kind="clickhouse_unreachable",severity="critical"} 1' in metrics

    server.restart()
    wait_until_healthy(observer)
    server.pause()
    wait_for_problem(observer, "clickhouse_unreachable")


def test_member_that_restarts_without_its_mount_ends_clickhouse(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE DATABASE d")
    for table in ["d.detached", "d.t"]:
        writer.run_query(f"CREATE TABLE {table} ENGINE = MergeTree ORDER BY id AS SELECT 1 AS id")
    writer.run_query("DETACH TABLE d.detached PERMANENTLY")
    writer.run_query("CREATE VIEW d.a_view AS SELECT 1")
    writer.member.restart()
    assert writer.wait_for_exit() == -signal.SIGKILL
    wait_for_problem(writer.member, "clickhouse_unreachable")

    writer.restart()
    wait_until_healthy(writer.member)
    writer.run_query("INSERT INTO d.t VALUES (2)")


def test_clickhouse_without_the_pools_configuration_is_reported(fleet):
    [server] = fleet.start_servers({"reader": []}, configuration_directories=[])
    problem, _ = wait_for_problem(server.member, "clickhouse_check_failed")
    assert "clickhouse-config" in problem["message"]


def test_call_that_waits_for_the_store_is_reported(fleet, unanswered_agent_arguments):
    """Only the agent's statements end a read in ClickHouse's directories."""
    [server] = fleet.start_servers(
        {"writer": []}, has_agent=False, arguments=unanswered_agent_arguments
    )
    server.run_query("CREATE TABLE t ORDER BY () AS SELECT randomString(1024) FROM numbers(1024)")
    server.restart_with_member(empty_disk=True)
    [path] = server.mount_directory.glob(".clickhouse/store/*/*/all_*/data.bin")
    with ThreadPoolExecutor() as executor:
        with fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX):
            content = executor.submit(subprocess.check_output, ["cat", path])
            problem, _ = wait_for_problem(server.member, "mount_calls_blocked")
        assert "data.bin" in problem["message"]
        assert len(content.result()) > 2**20
    wait_until(
        lambda: set(list_problem_kinds(server.member)) == {"clickhouse_unreachable"},
        "only the unanswered agent is reported",
    )
