"""`blobpool cluster`."""

import json
import os
import signal
import subprocess
from contextlib import contextmanager

import psutil

from blobpool import Client
from harness import BIN_DIRECTORY, make_environment, wait_until

FILES = {"a": b"content"}


def make_command(directory, *arguments):
    return [BIN_DIRECTORY / "blobpool", "cluster", "--directory", directory, "--json", *arguments]


@contextmanager
def run_cluster(directory, *arguments):
    """Yields the process, the cluster's description and the child processes."""
    command = make_command(directory, "--writers", "2", "--readers", "1", *arguments)
    with subprocess.Popen(command, env=make_environment({}), stdout=subprocess.PIPE) as process:
        try:
            description = json.loads(process.stdout.readline())
            nodes = [description["store"], *description["members"]]
            yield process, description, [psutil.Process(node["pid"]) for node in nodes]
        finally:
            process.kill()


def have_exited(processes):
    def has_exited(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    return all(map(has_exited, processes))


def test_bench_drives_a_cluster_with_the_strict_profile_over_tls(tmp_path):
    with run_cluster(tmp_path, "--latency", "s3-strict", "--store-tls") as (_, description, _):
        assert description["endpoint"].startswith("https://")
        command = [BIN_DIRECTORY / "blobpool", "bench", "small", "--cluster", tmp_path]
        output = subprocess.check_output(
            [*command, "--duration", "1s", "--json"], env=make_environment({})
        )
    assert json.loads(output)["store"]["cost_usd"] > 0


def test_cluster_replicates_stops_cleanly_and_keeps_its_data(tmp_path):
    with run_cluster(tmp_path) as (process, description, children):
        assert json.loads((tmp_path / "cluster.json").read_text()) == description
        urls = {member["name"]: member["url"] for member in description["members"]}
        with Client(urls["writer-1"]) as writer, Client(urls["reader-0"]) as reader:
            position = writer.insert_part("events", "p1", FILES).position
            assert reader.read_part("events", "p1", min_position=position) == FILES
        script = '. "$0/cluster.env" && "$1" status'
        status = subprocess.check_output(["sh", "-c", script, tmp_path, BIN_DIRECTORY / "blobpool"])
        assert b"reader-0" in status
        second = subprocess.run(make_command(tmp_path), capture_output=True, text=True)
        assert second.returncode == 1 and "already running" in second.stderr

        process.send_signal(signal.SIGINT)
        assert process.wait(90) == 0
        assert have_exited(children)
        assert not (tmp_path / "cluster.json").exists()
        assert "lease_not_released" not in (tmp_path / "writer-1.log").read_text()

    with (
        run_cluster(tmp_path) as (_, description, _),
        Client(description["members"][2]["url"]) as reader,
    ):
        assert reader.read_part("events", "p1") == FILES


def test_cluster_outlives_a_member_and_its_children_die_with_it(tmp_path):
    with run_cluster(tmp_path) as (process, description, children):
        os.kill(description["members"][0]["pid"], signal.SIGKILL)
        wait_until(lambda: not children[1].is_running(), "the cluster has reaped the member")
        with Client(description["members"][1]["url"]) as writer:
            writer.insert_part("events", "p1", FILES)

        process.kill()
        wait_until(lambda: have_exited(children), "the children have exited")


def test_member_that_fails_to_start_is_reported(tmp_path):
    command = make_command(tmp_path, "--", "--cache-size", "much")
    result = subprocess.run(command, env=make_environment({}), capture_output=True, text=True)
    assert result.returncode == 1
    assert "writer-0 has exited" in result.stderr and "expected a size" in result.stderr
