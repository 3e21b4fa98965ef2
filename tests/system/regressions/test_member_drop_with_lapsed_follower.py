"""A follower applies the log of a source that was dropped while the follower had no lease."""

import pytest

from harness import wait_until
from replication_support import FILES, drop_member, list_part_names


@pytest.fixture(params=["writer", "spa*"])
def reader(request, cluster, member):
    """Its rule selects the later member "spare" through a promotion, or through a pattern."""
    return cluster.start_member("reader", follow=[request.param])


def insert_on_spare_and_drop_it(cluster, writer):
    writer.terminate()
    spare = cluster.start_member("spare")
    spare.client.promote(writer.name)
    spare.client.insert_part("events", "p1", FILES)
    drop_member(cluster, spare)


def wait_for_part_names(reader):
    """The timeout starts once `reader` is live."""
    list_part_names(reader)
    return wait_until(lambda: list_part_names(reader), "the insert is applied", timeout=10)


def test_restarted_reader_applies_the_log_of_a_dropped_source(cluster, member, reader):
    reader.kill()
    insert_on_spare_and_drop_it(cluster, member)
    reader.restart()
    assert wait_for_part_names(reader) == ["p1"]


def test_resumed_reader_applies_the_log_of_a_dropped_source(cluster, member, reader):
    reader.pause()
    insert_on_spare_and_drop_it(cluster, member)
    reader.resume()
    part_names = wait_for_part_names(reader)
    assert part_names == ["p1"]
