"""`repair` completes if a stopped member restarts while the repair reads its refs."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import BUCKET, POOL_PREFIX, POOL_URL, map_in_parallel, wait_until
from pool_objects import delete_object, find_blob_keys, get_head_key, inspect_object
from store_proxy import run_store_proxy

LOG_PREFIX = f"{POOL_PREFIX}/logs/"
# After it records the damaged blobs in pool/state, a repair reads the head once to find the damaged
# refs, and once to drop them.
HEAD_READ_COUNT = 2
# A checkpoint of this many refs exceeds the 4 KiB that a head stores inline.
PART_COUNT = 200


def test_repair_rereads_a_head_whose_log_object_is_collected(cluster):
    member = cluster.start_member("writer", arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")

    def collect_and_list_log_keys():
        member.client.insert_part("t", os.urandom(8).hex(), {"data": b"1"})
        cluster.run_cli("gc", *cluster.pool_arguments, check=False)
        reply = cluster.store.make_s3_client().list_objects_v2(Bucket=BUCKET, Prefix=LOG_PREFIX)
        return [entry["Key"] for entry in reply.get("Contents", [])]

    def collect_and_get_checkpoint():
        collect_and_list_log_keys()
        return get_checkpoint()

    def get_checkpoint():
        return json.loads(inspect_object(cluster, head_key))["content"].get("checkpoint")

    map_in_parallel(
        lambda index: member.client.insert_part("t", str(index), {"data": os.urandom(8)}),
        range(PART_COUNT),
    )
    initial_checkpoint = get_checkpoint()
    content = os.urandom(1_000_000)
    member.client.insert_part("t", "p", {"data": content})
    # The PUTs of the small parts' blobs, which the head carries, can still be in progress.
    (blob_key,) = find_blob_keys(cluster, content[:1000])
    wait_until(
        lambda: collect_and_get_checkpoint() != initial_checkpoint,
        "a checkpoint exists",
        timeout=180,
    )
    member.terminate()
    delete_object(cluster, blob_key)
    has_written_state, may_continue = threading.Event(), threading.Event()
    head_reads, stalled_keys = [], []

    def stall_log_read(request):
        key = request.url.partition(f"/{BUCKET}/")[2]
        if request.method == "PUT" and key.endswith("/pool/state"):
            has_written_state.set()
        elif has_written_state.is_set() and key == head_key:
            head_reads.append(request)
        elif len(head_reads) >= HEAD_READ_COUNT and key.startswith(LOG_PREFIX):
            stalled_keys.append(key)
            may_continue.wait()

    with (
        run_store_proxy(cluster.store.url, stall_log_read) as endpoint,
        ThreadPoolExecutor() as executor,
    ):
        repair = executor.submit(
            cluster.run_cli, "repair", "--pool", POOL_URL, "--endpoint", endpoint, check=False
        )
        try:
            wait_until(lambda: stalled_keys or repair.done(), "the repair reads a log object")
            assert stalled_keys
            member.restart()
            member.client.drop_part("t", "p")
            wait_until(
                lambda: stalled_keys[0] not in collect_and_list_log_keys(),
                "the log object is deleted",
                timeout=180,
            )
        finally:
            may_continue.set()

    result = repair.result()
    # A retry of the first head read moves the stall to a scan that handles the deletion.
    assert result.returncode == 0, result.stderr
