"""The collector beside faults and concurrent writers, on real processes."""

import itertools
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from blobpool import NotFoundError
from blobpool.tar_stream import TarStream
from harness import (
    BIN_DIRECTORY,
    BLOB_PREFIX,
    POOL_PREFIX,
    make_environment,
    make_part_files,
    wait_until,
)
from pool_checks import assert_members_hold, collect_dead_blobs
from raw_api import send_request

PART_SIZE = 400_000
# The cases of one test divide the requests of a round among them.
SHARD_COUNT = 3


def make_files(seed):
    return make_part_files(str(seed), size=PART_SIZE)


def get_generation(member):
    return member.client.request_json("GET", "/v1/gc")["generation"]


def wait_for_generations(member, count):
    generation = get_generation(member) + count
    wait_until(
        lambda: get_generation(member) >= generation, f"generation {generation}", interval=0.2
    )


def assert_pool_is_intact(cluster):
    cluster.run_cli("fsck", "--deep", *cluster.pool_arguments)


def assert_nothing_remains(cluster, members):
    """Drops every part, and waits until the background collector has left only the heads."""
    for member in members:
        for part in member.client.list_parts("t"):
            member.client.drop_part("t", part.name)
    kept_prefixes = (f"{POOL_PREFIX}/pool/", f"{POOL_PREFIX}/heads/")
    wait_until(
        lambda: all(key.startswith(kept_prefixes) for key in cluster.store.list_objects()),
        "only the pool's state and the heads remain",
        timeout=180,
        interval=0.5,
    )


def move_content_between(writers, seed, delay):
    """Drops the same bytes on one writer and inserts them on the other, at varying intervals."""
    files = make_files(seed)
    for step in range(3):
        writer = writers[(seed + step) % 2]
        writer.client.insert_part("t", f"{seed}-{step}", files)
        writer.client.drop_part("t", f"{seed}-{step}")
        time.sleep(delay * (step + 1) / 3)
    writers[0].client.insert_part("t", str(seed), files)
    return ("t", str(seed)), files


def test_reinserted_bytes_survive_late_deletes_and_faulty_listings(cluster):
    writers = [cluster.start_member(name) for name in ("a", "b")]
    emulator = cluster.emulator
    with (
        emulator.inject_fault("omit_list_keys", probability=0.5),
        emulator.inject_fault("partial_delete", probability=0.5),
        emulator.inject_fault("stall", operations=["delete"], delay_seconds=12, probability=0.3),
        ThreadPoolExecutor(24) as executor,
    ):
        moves = [
            executor.submit(move_content_between, writers, seed, seed / 2) for seed in range(24)
        ]
        files_by_part = dict(move.result() for move in moves)
    wait_for_generations(writers[0], 5)
    assert_pool_is_intact(cluster)
    assert_members_hold(writers[:1], files_by_part)
    assert_nothing_remains(cluster, writers)


@pytest.mark.parametrize(
    "signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"]
)
@pytest.mark.parametrize(
    ("operation", "key_prefix"),
    [("put", "index/"), ("list", "blobs/"), ("delete", "blobs/")],
    ids=["index", "listing", "deletes"],
)
def test_successor_finishes_for_an_interrupted_leader(
    cluster, signal_number, operation, key_prefix
):
    leader = cluster.start_member("leader")
    wait_until(lambda: leader.client.get_status().is_gc_leader, "the first member leads")
    writer = cluster.start_member("writer")
    wait_for_generations(writer, 2)
    cluster.emulator.add_fault(
        "stall",
        access_key="leader",
        operations=[operation],
        key_prefix=f"{POOL_PREFIX}/{key_prefix}",
        delay_seconds=20,
    )
    writer.client.insert_part("t", "dropped", make_files(1))
    writer.client.drop_part("t", "dropped")
    wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the leader is stalled")
    leader.send_signal(signal_number)
    cluster.emulator.clear_faults()

    writer.client.insert_part("t", "again", make_files(1))
    wait_until(lambda: writer.client.get_status().is_gc_leader, "the other member leads")
    wait_for_generations(writer, 4)
    if signal_number == signal.SIGSTOP:
        leader.resume()
        wait_until(lambda: not leader.client.get_status().is_gc_leader, "the old leader steps down")
    wait_for_generations(writer, 2)
    assert_pool_is_intact(cluster)
    assert_nothing_remains(cluster, [writer])


def pause_collection(cluster, request_index, run_successor):
    """Runs `blobpool gc`, stalls its requests from `request_index` on, and pauses it.

    It continues after `run_successor`. Returns False if it needed fewer requests.
    """
    emulator = cluster.emulator
    fault_count = emulator.get_statistics()["fault_count"]
    access_key = f"leader-{request_index}"
    fault_id = emulator.add_fault(
        "stall", access_key=access_key, skip_count=request_index, delay_seconds=8
    )
    command = [BIN_DIRECTORY / "blobpool", "gc", *cluster.pool_arguments]
    environment = make_environment(cluster.store.get_credentials(access_key))
    # The kernel sends SIGHUP to a group with a paused process if it becomes orphaned.
    with subprocess.Popen(command, env=environment, start_new_session=True) as leader:

        def is_stalled():
            return emulator.get_statistics()["fault_count"] > fault_count

        try:
            wait_until(lambda: is_stalled() or leader.poll() is not None, "a stall", interval=0.01)
            leader.send_signal(signal.SIGSTOP)
            emulator.remove_fault(fault_id)
            run_successor()
        finally:
            leader.send_signal(signal.SIGCONT)
    assert leader.returncode == 0
    return is_stalled()


@pytest.mark.fleet
@pytest.mark.long
@pytest.mark.parametrize("first_index", range(SHARD_COUNT))
def test_leader_that_is_paused_and_deposed_at_each_request_loses_nothing(
    start_cluster, first_index
):
    cluster = start_cluster(lease_ttl="5s")
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    files_by_part = {}
    for step, index in enumerate(itertools.count(first_index - 2 * SHARD_COUNT, SHARD_COUNT)):
        # Each round has blobs to delete, and their bytes are inserted again while it is stalled.
        writer.client.insert_part("t", "dropped", make_files(step))
        writer.client.drop_part("t", "dropped")
        if index < 0:  # The first two rounds delete nothing.
            writer.client.collect_garbage()
            continue

        def run_successor(seed=step - 2):
            writer.client.insert_part("t", str(seed), make_files(seed))
            files_by_part["t", str(seed)] = make_files(seed)
            writer.client.collect_garbage()

        if not pause_collection(cluster, index, run_successor):
            break
    assert index > 20
    cluster.start_member("collector")
    wait_for_generations(writer, 5)
    assert_pool_is_intact(cluster)
    assert_members_hold([writer], files_by_part)
    assert_nothing_remains(cluster, [writer])


def test_incremental_round_agrees_with_a_full_one_in_every_generation(cluster):
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    follower = cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"])
    deleted_bytes = 0
    for step in range(10):
        writer.client.insert_part("t", f"kept-{step}", make_files(step % 4))
        writer.client.insert_part("t", f"merged-{step}", make_files(100 + step))
        if step >= 2:
            writer.client.drop_part("t", f"merged-{step - 2}")
            follower.client.insert_part("own", str(step), make_files(100 + step - step % 3 * 2))
        predicted = cluster.run_cli("gc", "--dry-run", "--full", "--json", *cluster.pool_arguments)
        result = writer.client.request_json("POST", "/v1/gc")
        assert step == 0 or not result["is_full"]
        assert result["deleted_bytes"] == json.loads(predicted.stdout)["deleted_bytes"]
        deleted_bytes += result["deleted_bytes"]
    assert deleted_bytes > 0
    assert_pool_is_intact(cluster)


def test_relinks_that_race_drops_never_name_a_missing_blob(cluster):
    source, replica = (cluster.start_member(name) for name in ("source", "replica"))

    def run_race(seed):
        relink = {"op": "relink", "source": "source", "table": "t", "part": str(seed)}
        source.client.insert_part("t", str(seed), make_files(seed))
        with ThreadPoolExecutor(1) as executor:
            executor.submit(
                lambda: (time.sleep(seed / 1000), source.client.drop_part("t", str(seed)))
            )
            try:
                replica.client.request_json("POST", "/v1/transactions", {"operations": [relink]})
            except NotFoundError:
                return {}
        return {("t", str(seed)): make_files(seed)}

    files_by_part = {part: files for seed in range(40) for part, files in run_race(seed).items()}
    assert files_by_part
    wait_for_generations(source, 5)
    assert_pool_is_intact(cluster)
    assert_members_hold([replica], files_by_part)
    assert_nothing_remains(cluster, [replica])


def test_write_that_outlasts_the_window_and_a_dead_member_lose_nothing(cluster):
    writer = cluster.start_member("writer")
    dead = cluster.start_member("dead", arguments=["--no-gc"])
    dead.client.insert_part("t", "p", make_files(1))
    dead.kill()
    files = make_part_files("slow", size=40 << 20)
    archive = b"".join(TarStream(files))

    def send_slowly():
        yield archive[: -(1 << 20)]
        wait_until(lambda: len(cluster.store.list_objects(BLOB_PREFIX)) > 1, "a pack is stored")
        for offset in range(len(archive) - (1 << 20), len(archive), 1 << 18):
            wait_for_generations(writer, 1)
            yield archive[offset : offset + (1 << 18)]

    wait_for_generations(writer, 2)
    headers = {"Content-Length": str(len(archive))}
    reply = send_request(writer, "PUT", "/v1/tables/t/parts/slow", send_slowly(), headers)
    assert reply.status == 201
    wait_for_generations(writer, 4)
    assert_pool_is_intact(cluster)
    dead.restart(empty_disk=True)
    assert_members_hold([dead], {("t", "p"): make_files(1)})
    assert_members_hold([writer], {("t", "slow"): files})


def test_denied_deletes_are_reported_and_repeated(cluster):
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    writer.client.insert_part("t", "dropped", make_files(1))
    writer.client.drop_part("t", "dropped")
    assert sum(writer.client.collect_garbage().deleted_blob_count for _ in range(2)) == 0
    with cluster.emulator.inject_fault(
        "error", operations=["delete"], key_prefix=BLOB_PREFIX, status=403
    ):
        result = cluster.run_cli("gc", *cluster.pool_arguments, check=False)
    assert result.returncode == 75
    assert "refuses to delete" in result.stderr
    collect_dead_blobs(writer)
    assert not cluster.store.list_objects(BLOB_PREFIX)
