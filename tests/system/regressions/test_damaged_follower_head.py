"""The collector retains a dropped member's parts for a follower whose head is unreadable."""

import os
from contextlib import suppress

from blobpool import BlobpoolError
from pool_checks import wait_for_parts
from pool_objects import flip_bit, get_head_key, read_object, write_object

FILES = {"data": os.urandom(400_000)}
# A dropped blob is deleted after four rounds.
ROUND_COUNT = 8


def run_rounds(collector):
    for _ in range(ROUND_COUNT):
        with suppress(BlobpoolError):  # A completed round reports the damage.
            collector.client.collect_garbage()


def test_follower_recovers_a_dropped_members_parts(cluster, member):
    reader = cluster.start_member("reader", follow=[member.name])
    member.client.insert_part("t", "first", {"data": b"1"})
    wait_for_parts(reader, {("t", "first")})
    reader.terminate()
    member.client.insert_part("t", "second", FILES)
    member.terminate()
    cluster.run_cli("member", "drop", member.name, *cluster.pool_arguments)
    head_key = get_head_key(cluster, reader.name)
    intact_head = read_object(cluster, head_key)
    flip_bit(cluster, head_key)
    run_rounds(cluster.start_member("collector"))
    write_object(cluster, head_key, intact_head)
    reader.restart()

    assert reader.client.read_part("t", "second") == FILES
