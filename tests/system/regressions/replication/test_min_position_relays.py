"""Only a chain of follow rules that covers the table proves `min_position`."""

from harness import wait_until
from replication_support import FILES, list_part_names


def test_one_covering_relay_proves_position(cluster, member):
    relays = [cluster.start_member(f"relay-{index}", follow=[member.name]) for index in range(2)]
    reader = cluster.start_member("reader", follow=["relay-*"])
    member.client.insert_part("events", "p1", FILES)
    wait_until(lambda: list_part_names(reader), "reader has the part")
    relays[1].terminate()
    position = member.client.drop_part("events", "p1")
    assert not reader.make_client(retry_timeout=30).list_parts("events", min_position=position)


def test_filtered_relays_are_asked_once(cluster):
    options = {"follow": ["db*:events*"], "arguments": ["--max-connections", "2000"]}
    members = [cluster.start_member(f"db{index}", **options) for index in range(9)]
    position = members[0].client.insert_part("events", "p1", FILES).position
    wait_until(
        lambda: all(list_part_names(member) for member in members),
        "every member has the part",
    )
    # Each member then follows the one that registered last, and so all others.
    last_position = members[-1].client.insert_part("events_2", "p1", FILES).position
    for member in members:
        member.client.list_parts("events_2", min_position=last_position)
    members[1].make_client(retry_timeout=15).list_tables(min_position=position)
    assert sum(len(member.list_open_paths()) for member in members) < 2000


def test_position_of_promoted_member_is_awaited_through_relay(start_cluster):
    cluster = start_cluster(lease_ttl="60s")
    old_writer, new_writer = cluster.start_member("db1"), cluster.start_member("db2")
    cluster.start_member("relay", follow=["db1"])
    reader = cluster.start_member("reader", follow=["relay", "db2:logs_*"])
    position = old_writer.client.insert_part("events", "p1", FILES).position
    assert list_part_names(reader, min_position=position) == ["p1"]
    old_writer.terminate()
    new_writer.client.promote("db1")
    position = new_writer.client.insert_part("events", "p2", FILES).position
    assert list_part_names(reader, min_position=position) == ["p1", "p2"]


def test_table_list_awaits_relay_after_promotion(cluster):
    old_writer, new_writer = cluster.start_member("db1"), cluster.start_member("db2")
    cluster.start_member("relay", follow=["db2"])
    reader = cluster.start_member("reader", follow=["db1", "relay"])
    old_writer.client.insert_part("events", "p1", FILES)
    new_writer.client.insert_part("logs", "p1", FILES)
    new_writer.client.promote("db1")
    wait_until(lambda: reader.client.get_table_access("events").writer == "db2", "db2 is known")
    for part_count in range(2, 5):
        position = new_writer.client.insert_part("logs", f"p{part_count}", FILES).position
        tables = reader.client.list_tables(min_position=position)
        assert [table.part_count for table in tables] == [1, part_count]
