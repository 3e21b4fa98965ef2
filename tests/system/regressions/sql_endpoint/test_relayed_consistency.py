"""A consistent read on a member that follows a writer only through a relay."""

from known_bugs import xfail_known_bug


def test_consistent_member_has_first_table_of_relayed_writer(fleet):
    [writer] = fleet.start_servers({"writer": []})
    relay = fleet.cluster.start_member("relay", follow=["writer"])
    reader = fleet.cluster.start_member("reader", follow=["relay"])
    # A running relay passes the table on after up to 2 s, so the stop only extends that interval.
    assert relay.terminate() == 0
    writer.run_query("CREATE TABLE t ORDER BY id AS SELECT 1 AS id")
    is_consistent = reader.is_ready("consistent")
    with xfail_known_bug("consistent_read_misses_first_relayed_table"):
        assert not is_consistent or reader.client.list_parts("default.t")
