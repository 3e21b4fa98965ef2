"""A failback restores both writers of a table, whichever of them has merged its parts."""

from known_bugs import xfail_known_bug
from replication_support import FILES, list_part_names


def test_second_writer_keeps_write_access_after_its_parts_are_merged(cluster):
    first = cluster.start_member("first", follow=["second"])
    second = cluster.start_member("second", follow=["first"])
    first.client.insert_part("events", "p1", FILES)
    position = second.client.insert_part("events", "p2", FILES).position
    assert list_part_names(first, min_position=position) == ["p1", "p2"]
    position = first.client.insert_part("events", "merged", FILES, replace=["p1", "p2"]).position
    assert list_part_names(second, min_position=position) == ["merged"]
    assert second.client.get_table_access("events").is_writable
    second.client.promote("first")
    first.client.promote("second", failback=True)
    access = second.client.get_table_access("events")
    with xfail_known_bug("failback_revokes_writer_without_own_part"):
        assert access.is_writable
