"""A repaired member and its followers agree on a part of another origin that it has dropped."""

from pool_checks import wait_for_parts
from pool_objects import flip_bit, get_head_key
from replication_support import insert_durable_replica, list_part_names


def test_repaired_member_does_not_import_a_dropped_part_again(start_cluster):
    cluster = start_cluster(lease_ttl="5s", gc_grace="600s")
    writer = cluster.start_member("writer")
    reader = cluster.start_member("reader", follow=["writer", "spare"])
    for part in ("dropped", "kept"):
        insert_durable_replica(writer, reader, part)
    # The spare starts last, so that it relays no part to the reader.
    spare = cluster.start_member("spare", follow=["writer"])
    wait_for_parts(spare, {("events", "dropped"), ("events", "kept")})
    writer.terminate()
    spare.client.promote("writer")
    spare.client.drop_part("events", "dropped")
    wait_for_parts(reader, {("events", "kept")})
    for member in (reader, spare):
        member.terminate()
    flip_bit(cluster, get_head_key(cluster, "spare"))
    cluster.run_cli("repair", *cluster.pool_arguments)
    for member in (reader, spare):
        member.restart()

    assert [list_part_names(member) for member in (spare, reader)] == [["kept"], ["kept"]]
