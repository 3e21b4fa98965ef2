"""A member's drop neither prevents a later promotion nor invalidates its idempotency keys."""

import pytest

from harness import wait_until
from raw_api import send_request
from replication_support import FILES, drop_member, list_part_names

# After this many rounds, the collector has removed a dropped member's log and registration.
ROUND_COUNT = 7


def request_promotion(member, old_writer_name):
    """Returns the first HTTP status other than 503."""

    def try_promotion():
        status = send_request(member, "POST", "/v1/promotions", {"from": old_writer_name}).status
        return status != 503 and status

    return wait_until(try_promotion, "the promotion is accepted or refused")


@pytest.mark.parametrize("source_name", ["db1", "db2"])
def test_promotion_succeeds_while_a_stopped_reader_lacks_a_drop(start_cluster, source_name):
    cluster = start_cluster(gc_grace="10m")
    writers = {name: cluster.start_member(name) for name in ("db1", "db2")}
    spare, reader = (cluster.start_member(name, follow=["db*"]) for name in ("spare", "reader"))
    source = writers[source_name]
    position = source.client.insert_part("events", "p1", FILES).position
    assert list_part_names(reader, min_position=position) == ["p1"]
    reader.terminate()
    assert list_part_names(spare, min_position=source.client.drop_part("events", "p1")) == []
    drop_member(cluster, source)
    if source_name == "db1":
        source.restart(empty_disk=True)
    position = writers["db1"].client.insert_part("events", "p2", FILES).position
    assert list_part_names(spare, min_position=position) == ["p2"]
    status = request_promotion(spare, "db1")
    assert status == 200


def repeat_drop_after_promotion(new_writer):
    """Returns the part names after a new insert of "p1" and a retry of its earlier drop."""
    new_writer.client.promote("writer")
    new_writer.client.insert_part("events", "p1", FILES)
    new_writer.client.drop_part("events", "p1", idempotency_key="key")
    return list_part_names(new_writer)


def commit_replicated_drop(writer, follower):
    for part in ("p0", "p1"):
        writer.client.insert_part("events", part, FILES)
    position = writer.client.drop_part("events", "p1", idempotency_key="key")
    assert list_part_names(follower, min_position=position) == ["p0"]


def test_indirect_follower_inherits_the_key_of_a_dropped_writers_last_drop(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    # The first member leads the collector.
    spare = cluster.start_member("spare", follow=["relay"])
    cluster.start_member("relay", follow=["writer"])
    writer = cluster.start_member("writer")
    commit_replicated_drop(writer, spare)
    drop_member(cluster, writer)
    for _ in range(ROUND_COUNT):
        spare.client.collect_garbage()
    part_names = repeat_drop_after_promotion(spare)
    assert part_names == ["p0", "p1"]


def test_promotion_inherits_the_keys_of_a_recreated_writers_predecessor(cluster, member):
    spare = cluster.start_member("spare", follow=["writer"])
    commit_replicated_drop(member, spare)
    drop_member(cluster, member)
    member.restart(empty_disk=True)
    part_names = repeat_drop_after_promotion(spare)
    assert part_names == ["p0", "p1"]
