"""A request at the documented limits must not keep any member from renewing its lease."""

from blobpool import Relink, Rename

MAX_OPERATION_COUNT = 100_000
MAX_RULE_COUNT = 4096


def test_repeated_relink_of_one_part_reaches_a_follower_with_many_rules(start_cluster):
    cluster = start_cluster(lease_ttl="20s", gc_grace="60s")
    members = source, writer, follower = [cluster.start_member(name) for name in ("s", "w", "f")]
    rules = [f"w:database_{index}.*" for index in range(MAX_RULE_COUNT)]
    follower.client.request_json("PUT", "/v1/follows", {"follows": rules})
    source.client.insert_part("t", "p", {"data": b"content"})
    # After its first proof, from the bucket, the writer asks the source itself.
    writer.client.commit_transaction([Relink("s", "t", "p")])
    table, part_count = "database_999.t", MAX_OPERATION_COUNT // 2
    operations = []
    for index in range(part_count):
        operations += [Relink("s", "t", "p"), Rename("t", "p", table, str(index))]

    position = writer.client.commit_transaction(operations)

    assert len(follower.client.list_parts(table, min_position=position)) == part_count
    assert [member.client.get_status().epoch for member in members] == [1, 1, 1]
