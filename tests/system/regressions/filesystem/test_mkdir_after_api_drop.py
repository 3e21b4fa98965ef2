"""A mkdir on the mount uses the current parent directory."""

from contextlib import suppress

import pytest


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
    assert names == ["new", "tmp_part"]


@pytest.mark.parametrize("is_recreated", [False, True])
def test_mkdir_with_parents_succeeds_in_a_part_that_was_just_dropped(cluster, is_recreated):
    member = cluster.start_member("writer", mount=True)
    directory = member.mount / "events/day/part/columns"
    member.client.insert_part("events", "day/part", {"columns/file": b"old"})
    assert directory.is_dir()
    member.client.drop_part("events", "day/part")
    if is_recreated:
        member.client.insert_part("events", "day/part", {"columns/file": b"new"})
    (directory / "new").mkdir(parents=True)
    names = sorted(path.name for path in directory.iterdir())
    assert names == (["file", "new"] if is_recreated else ["new"])


def test_lookup_finds_the_new_part_of_a_recreated_table(cluster):
    member = cluster.start_member("writer", mount=True)
    member.client.insert_part("events", "old", {"file": b"old"})
    assert (member.mount / "events").is_dir()
    member.client.drop_part("events", "old")
    member.client.insert_part("events", "new", {"file": b"new"})
    assert (member.mount / "events/new").is_dir()


def test_mkdir_of_the_new_part_of_a_recreated_table_fails_with_eexist(cluster):
    member = cluster.start_member("writer", mount=True)
    member.client.insert_part("events", "old", {"file": b"old"})
    assert (member.mount / "events").is_dir()
    member.client.drop_part("events", "old")
    member.client.insert_part("events", "new", {"file": b"new"})
    with pytest.raises(FileExistsError):
        (member.mount / "events/new").mkdir()
