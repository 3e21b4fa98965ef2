"""A backup reads consistent heads, and replaces only the unchanged heads of the previous run."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BUCKET, POOL_URL, wait_until
from pool_checks import assert_members_hold, collect_dead_blobs, list_all_parts, wait_for_parts
from pool_objects import get_head_key
from store_proxy import run_store_proxy

COPY_URL = f"s3://{BUCKET}/copy"
FILES = {"data": b"1"}


def run_backup(cluster, filter_request=None):
    with run_store_proxy(cluster.emulator.url, filter_request) as url:
        arguments = ["--pool", POOL_URL, "--endpoint", url, "--to", COPY_URL]
        return cluster.run_cli("backup", *arguments, check=False)


def run_delayed_backup(cluster, member, read_number, action):
    """Runs `action` before that GET of the member's head, and after the concurrent GETs."""
    head_key = get_head_key(cluster, member.name)
    read_counts, lock = Counter(), threading.Lock()

    def delay_request(request):
        if request.url.endswith(head_key):
            with lock:
                read_counts[head_key] += 1
                if read_counts[head_key] == read_number:
                    time.sleep(0.5)
                    action()

    result = run_backup(cluster, delay_request)
    assert result.returncode == 0, result.stderr
    assert read_counts[head_key] >= read_number


def move_to_copy(members):
    for member in members:
        if member.is_running():
            member.terminate()
    for member in members:
        member.command = [COPY_URL if word == POOL_URL else word for word in member.command]
        member.restart(empty_disk=True)


@pytest.mark.parametrize("read_number", [1, 2])
@pytest.mark.parametrize("is_target_new", [False, True])
def test_part_that_moves_between_members_is_in_the_copy(cluster, read_number, is_target_new):
    source, target = cluster.start_member("source"), cluster.create_member("target")
    if not is_target_new:
        target.restart()
    source.client.insert_part("t", "p", FILES)

    def move_part():
        if is_target_new:
            target.restart()
        cluster.run_cli("relink", "source", "t", "p", "--server", target.url)
        source.client.drop_part("t", "p")

    run_delayed_backup(cluster, source, read_number, move_part)

    move_to_copy([source, target])
    assert_members_hold([target], {("t", "p"): FILES})


@pytest.mark.parametrize("read_number", [1, 2])
def test_part_that_a_client_copies_to_another_name_is_in_the_copy(cluster, read_number):
    source, target = cluster.start_member("source"), cluster.start_member("target")
    source.client.insert_part("t", "p", FILES)

    def move_part():
        target.client.insert_part("archive", "copy", FILES)
        source.client.drop_part("t", "p")

    run_delayed_backup(cluster, source, read_number, move_part)

    move_to_copy([source, target])
    assert_members_hold([target], {("archive", "copy"): FILES})


@pytest.mark.parametrize("read_number", [1, 2])
def test_follower_is_not_ahead_of_a_source_that_starts_meanwhile(cluster, member, read_number):
    follower = cluster.start_member("follower", follow=["writer"])
    member.client.insert_part("t", "p1", FILES)
    member.terminate()

    def replicate_insert():
        member.restart()
        position = member.client.insert_part("t", "p2", FILES).position
        follower.client.list_tables(min_position=position)
        follower.terminate()

    run_delayed_backup(cluster, follower, read_number, replicate_insert)

    move_to_copy([member, follower])
    assert list_all_parts(follower) == list_all_parts(member) >= {("t", "p1")}
    cluster.run_cli("fsck", "--server", member.url)


@pytest.mark.parametrize("change", ["snapshot", "drop", "insert_of_dropped_member", "none"])
def test_backup_refuses_a_copy_only_if_it_has_been_changed(cluster, member, change):
    follower = cluster.start_member("follower", follow=["writer"])
    follower.terminate()
    member.client.insert_part("t", "p1", FILES)
    assert run_backup(cluster).returncode == 0
    move_to_copy([member, follower])
    wait_for_parts(follower, [("t", "p1")])

    if change == "snapshot":
        member.client.create_snapshot("nightly")
    elif change == "drop":
        member.client.drop_part("t", "p1")
    elif change == "none":
        collect_dead_blobs(member)
    else:
        member.client.insert_part("t", "p2", FILES)
        cluster.run_cli("promote", "--from", "writer", "--server", follower.url)
    member.terminate()
    if change == "insert_of_dropped_member":
        cluster.run_cli("member", "drop", "writer", "--server", follower.url)
    follower.terminate()

    result = run_backup(cluster)
    assert result.returncode == (0 if change == "none" else 1), result.stderr
    assert change == "none" or "use another prefix" in result.stderr


def test_run_that_starts_while_another_publishes_installs_its_own_heads(cluster, member):
    member.client.insert_part("t", "p0", {"data": b"0"})
    assert run_backup(cluster).returncode == 0
    member.client.insert_part("t", "p1", {"data": b"1"}, replace=["p0"])
    reached_steps = set()

    def make_filter(steps_by_prefix):
        def delay_request(request):
            for prefix, (step, awaited_step) in steps_by_prefix.items():
                if request.method == "PUT" and f"/copy/{prefix}" in request.url:
                    reached_steps.add(step)
                    wait_for_step(awaited_step)

        return delay_request

    def wait_for_step(step):
        wait_until(lambda: step in reached_steps, step)

    first_steps = {
        "blobs/": ("first copies", "second starts"),
        "heads/": ("first installs", "second installs"),
    }
    second_steps = {
        "pool/state": ("second starts", "first installs"),
        "heads/": ("second installs", "first ends"),
    }
    with ThreadPoolExecutor() as executor:
        first_run = executor.submit(run_backup, cluster, make_filter(first_steps))
        first_run.add_done_callback(lambda _: reached_steps.add("first ends"))
        wait_for_step("first copies")
        member.client.insert_part("t", "p2", {"data": b"2"}, replace=["p1"])
        result = run_backup(cluster, make_filter(second_steps))

    assert result.returncode == 0, result.stderr
    move_to_copy([member])
    assert_members_hold([member], {("t", "p2"): {"data": b"2"}})
