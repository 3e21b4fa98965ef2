"""A mkdir on the mount uses the current parent directory."""

from contextlib import suppress

from known_bugs import xfail_known_bug


def test_mkdir_succeeds_in_a_table_whose_only_part_was_just_replaced(cluster):
    member = cluster.start_member("writer", mount=True)
    table = member.mount / "events"
    member.client.insert_part("events", "old", {"file": b"old"})
    assert table.is_dir()
    member.client.drop_part("events", "old")
    member.client.insert_part("events", "new", {"file": b"new"})
    with suppress(OSError):
        (table / "tmp_part").mkdir()
    names = sorted(path.name for path in table.iterdir())
    with xfail_known_bug("mkdir_fails_in_recreated_directory", is_race=True):
        assert names == ["new", "tmp_part"]
