"""A failback restores both writers of a table, even if one of them has no part."""

from replication_support import FILES, list_part_names


def test_second_writer_keeps_write_access_without_an_own_part(cluster):
    first = cluster.start_member("first", follow=["second"])
    second = cluster.start_member("second", follow=["first"])
    first.client.insert_part("events", "p1", FILES)
    position = second.client.insert_part("events", "p2", FILES).position
    assert list_part_names(first, min_position=position) == ["p1", "p2"]
    position = second.client.drop_part("events", "p2")
    assert list_part_names(first, min_position=position) == ["p1"]
    assert second.client.get_table_access("events").is_writable
    second.client.promote("first")
    first.client.promote("second", failback=True)
    access = second.client.get_table_access("events")
    assert access.is_writable
