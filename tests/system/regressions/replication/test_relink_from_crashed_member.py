"""A relink needs no live source if the source cannot have shown a change of the part."""

from contextlib import suppress

from harness import wait_until
from known_bugs import xfail_known_bug
from pool_objects import flip_bit, get_head_key, get_member_info
from replication_support import FILES, commit_operations, insert_durable_replica


def request_relink(member, source_name):
    """Returns the first HTTP status other than 503, or 503 after 15 s of retries."""
    relink = {"op": "relink", "source": source_name, "table": "events", "part": "p1"}

    def try_relink():
        status = commit_operations(member, [relink]).status
        return status != 503 and status

    with suppress(TimeoutError):
        return wait_until(try_relink, "the relink is committed or refused", timeout=15)
    return 503


def kill_follower_with_own_part(cluster, writer):
    """Stops `writer`, and kills its follower "source", the only writer of table "events"."""
    source = cluster.start_member("source", follow=[writer.name])
    source.client.insert_part("events", "p1", FILES)
    writer.terminate()
    source.kill()


def test_relink_of_own_part_of_crashed_follower(cluster, member):
    target = cluster.start_member("target")
    kill_follower_with_own_part(cluster, member)
    wait_until(lambda: request_relink(target, "source") == 200, "the relink is committed")


def test_relink_ignores_damaged_member_without_the_table(cluster, member):
    target = cluster.start_member("target")
    kill_follower_with_own_part(cluster, member)
    flip_bit(cluster, get_head_key(cluster, "writer"))
    status = request_relink(target, "source")
    assert status == 200


def test_new_writer_relinks_dropped_part_from_crashed_old_writer(cluster, member):
    spare = cluster.start_member("spare", follow=["writer"])
    member.client.insert_part("events", "p1", FILES)
    member.kill()
    spare.client.promote("writer")
    spare.client.drop_part("events", "p1")
    status = request_relink(spare, "writer")
    assert status == 200


def test_relink_from_crashed_follower_whose_source_drops_the_part_later(cluster, member):
    target = cluster.start_member("target")
    source = cluster.start_member("source", follow=[member.name])
    insert_durable_replica(member, source, "p1")
    source.kill()
    wait_until(lambda: get_member_info(cluster, "source")["state"] == "fenced", "the fence")
    member.client.drop_part("events", "p1")
    status = request_relink(target, "source")
    with xfail_known_bug("relink_from_crashed_follower_fails"):
        assert status == 200
