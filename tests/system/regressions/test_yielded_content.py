"""A dropped member's content that has yielded to another member's does not return."""

from contextlib import nullcontext

import pytest

from blobpool import ConflictError
from harness import map_in_parallel, wait_until
from known_bugs import xfail_known_bug
from replication_support import drop_member

OLD_FILES = {"data": b"old"}
NEW_FILES = {"data": b"new"}
# A snapshot of this many refs shares the tables' runs.
MIN_SHARED_REF_COUNT = 4096


def start_reader_with_yielded_part(cluster, arguments=()):
    """Returns the remaining writer of the part "p", and a reader that has both contents."""
    old, new = cluster.start_member("old"), cluster.start_member("new")
    reader = cluster.start_member("reader", follow=["old", "new"], arguments=list(arguments))
    position = old.client.insert_part("events", "p", OLD_FILES).position
    reader.client.list_parts("events", min_position=position)
    old.terminate()
    cluster.run_cli("member", "drop", "old", "--server", reader.url)
    position = new.client.insert_part("events", "p", NEW_FILES).position
    wait_until(
        lambda: not reader.client.list_parts("events", min_position=position)[0].is_conflicted,
        "the dropped member's content yields",
    )
    return new, reader


def test_insert_of_yielded_content_is_a_conflict(cluster):
    _, reader = start_reader_with_yielded_part(cluster)
    reader.client.promote("new")

    with pytest.raises(ConflictError):
        reader.client.insert_part("events", "p", OLD_FILES)
    assert reader.client.read_part("events", "p") == NEW_FILES


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_shared_snapshot_keeps_its_content(cluster, is_scheduled):
    arguments = ["--snapshot-interval=2s", "--snapshot-retention=1h"] if is_scheduled else []
    new, reader = start_reader_with_yielded_part(cluster, arguments)
    client = reader.client
    # A scheduled snapshot that is in progress may lack the new content.
    snapshot_count = len(client.list_snapshots()) + int(is_scheduled)
    if not is_scheduled:
        map_in_parallel(
            lambda index: client.insert_part("other", str(index), NEW_FILES),
            range(MIN_SHARED_REF_COUNT),
        )
        client.create_snapshot("saved")
    wait_until(lambda: len(client.list_snapshots()) > snapshot_count, "a snapshot is created")
    snapshot = client.list_snapshots()[-1].name
    assert client.read_part("events", "p", snapshot=snapshot) == NEW_FILES
    drop_member(cluster, new)
    client.promote("old")
    client.restore_snapshot(snapshot, table="events", to_table="copy")

    files = client.read_part("copy", "p")
    with xfail_known_bug("shared_snapshot_changes_content") if is_scheduled else nullcontext():
        assert files == NEW_FILES
