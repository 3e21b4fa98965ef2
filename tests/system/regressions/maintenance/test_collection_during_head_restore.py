"""The collector leaves the log objects that an operator restores together with a head."""

import random
from contextlib import nullcontext

import pytest

from blobpool import Relink, Rename
from harness import POOL_PREFIX, wait_until
from known_bugs import xfail_known_bug
from pool_objects import get_head_key, inspect_object, read_object, write_object


@pytest.mark.parametrize("is_paused", [False, True])
def test_restored_head_has_its_log_objects_after_a_concurrent_round(start_cluster, is_paused):
    cluster = start_cluster(gc_grace="1s")
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")
    generator = random.Random(0)

    def write_log_segment():
        relink = Relink("writer", "t", "part")
        for _ in range(2):
            renames = [Rename("t", "part", "u", generator.randbytes(500).hex()) for _ in range(256)]
            writer.client.commit_transaction([step for each in renames for step in (each, relink)])

    def list_log_keys():
        return set(cluster.store.list_objects(f"{POOL_PREFIX}/logs/"))

    def list_referenced_log_keys():
        head = inspect_object(cluster, head_key)
        return {key for key in list_log_keys() if key[-64:] in head}

    def collect_and_list_missing_keys():
        cluster.run_cli("gc", *cluster.pool_arguments, check=False)
        return log_keys - list_log_keys()

    writer.client.insert_part("t", "part", {"data": b"content"})
    write_log_segment()
    wait_until(list_referenced_log_keys, "the head names a log object")
    writer.terminate()
    log_keys = list_referenced_log_keys()
    assert log_keys
    saved_objects = {key: read_object(cluster, key) for key in [*log_keys, head_key]}
    writer.restart()
    write_log_segment()
    wait_until(collect_and_list_missing_keys, "a round deletes a saved log object", timeout=180)
    writer.terminate()

    if is_paused:
        cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    for key in log_keys:
        write_object(cluster, key, saved_objects[key])
    missing_keys = collect_and_list_missing_keys()
    write_object(cluster, head_key, saved_objects[head_key])
    result = cluster.run_cli("fsck", *cluster.pool_arguments, check=False)
    with nullcontext() if is_paused else xfail_known_bug("collector_deletes_restored_log_objects"):
        assert (missing_keys, result.returncode) == (set(), 0), result.stdout
