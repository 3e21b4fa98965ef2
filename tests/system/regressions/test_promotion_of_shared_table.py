"""A new writer's replicas of another writer's parts remain current after a promotion."""

from contextlib import suppress

from harness import wait_until
from known_bugs import xfail_known_bug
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

    def is_drop_applied():
        return "dropped" not in list_part_names(new_writer)

    with suppress(TimeoutError):
        wait_until(is_drop_applied, "member=new applies the drop", timeout=10)
    is_applied_without_rule = is_drop_applied()
    new_writer.terminate()
    new_writer = cluster.start_member("new", follow=["other"])
    wait_until(is_drop_applied, "the follow rule for member=other applies the drop")
    with xfail_known_bug("new_writer_keeps_other_writers_dropped_parts"):
        assert is_applied_without_rule
