"""A new writer's replicas of another writer's parts remain current after a promotion."""

from harness import wait_until
from replication_support import FILES, list_part_names


def test_new_writer_applies_the_drop_of_another_writer(cluster):
    other_writer = cluster.start_member("other")
    old_writer = cluster.start_member("old", follow=["other"])
    new_writer = cluster.start_member("new")
    old_writer.client.insert_part("events", "moved", FILES)
    other_writer.client.insert_part("events", "dropped", FILES)
    wait_until(lambda: "dropped" in list_part_names(old_writer), "member=old has part=dropped")
    new_writer.client.promote("old")
    other_writer.client.drop_part("events", "dropped")
    wait_until(lambda: list_part_names(new_writer) == ["moved"], "member=new applies the drop")
