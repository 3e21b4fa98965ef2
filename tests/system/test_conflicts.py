"""Mutations whose base changes, and names to which two origins give different content."""

import pytest
from botocore.exceptions import ClientError

from blobpool import ConflictError, NotFoundError
from harness import map_in_parallel
from raw_api import send_request


def try_mutation(member, path, **options):
    """Adds the file `path` to events/p, and returns False if the base has changed."""
    try:
        member.client.insert_part("events", "p", {path: b"1"}, base="p", replace=["p"], **options)
    except (ConflictError, NotFoundError):
        return False
    return True


def test_concurrent_mutations_lose_no_acknowledged_file_and_undo_no_drop(start_cluster):
    member = start_cluster(latency="s3").start_member("writer")
    member.client.insert_part("events", "p", {"base": b"0"})
    paths = [f"file_{index}" for index in range(8)]

    outcomes = map_in_parallel(lambda path: try_mutation(member, path), paths)

    added_paths = {path for path, is_added in zip(paths, outcomes, strict=True) if is_added}
    assert added_paths
    assert set(member.client.read_part("events", "p")) == {"base", *added_paths}
    map_in_parallel(
        lambda path: try_mutation(member, path) if path else member.client.drop_part("events", "p"),
        [None, *paths],
    )
    assert member.client.list_parts("events") == []


def test_retried_mutation_is_recognized_by_its_key_and_its_request(member):
    member.client.insert_part("events", "p", {"base": b"0"})
    assert try_mutation(member, "first", idempotency_key="key")
    assert try_mutation(member, "second")

    assert try_mutation(member, "first", idempotency_key="key")
    member.client.drop_part("events", "p")
    assert try_mutation(member, "first", idempotency_key="key")

    assert member.client.list_parts("events") == []
    for table, path in [("other", "first"), ("events", "third")]:
        with pytest.raises(ConflictError, match="idempotency key"):
            member.client.insert_part(
                table, "p", {path: b"1"}, base="p", replace=["p"], idempotency_key="key"
            )


@pytest.fixture
def conflicted_members(cluster):
    """Mutual followers. Each has written its name to part events/p and object events/key."""
    members = [cluster.start_member(name, gateway=True) for name in ["left", "right"]]
    positions = {}
    for member in members:
        member.make_gateway_client().put_object(Bucket="events", Key="key", Body=member.name)
        files = {"data.bin": member.name.encode()}
        positions[member] = member.client.insert_part("events", "p", files).position
    for member, source in [members, reversed(members)]:
        member.client.request_json("PUT", "/v1/follows", {"follows": [source.name]})
        member.client.list_parts("events", min_position=positions[source])
    return members


def test_conflicted_part_is_reported_and_read_by_origin(cluster, conflicted_members):
    left, right = conflicted_members
    assert left.client.list_parts("events") == right.client.list_parts("events")
    assert [part.is_conflicted for part in left.client.list_parts("events")] == [True, True]
    for member in conflicted_members:
        with pytest.raises(ConflictError, match="origin=left and origin=right"):
            member.client.read_file("events", "p", "data.bin")
        assert member.client.read_part("events", "p", origin="right") == {"data.bin": b"right"}
        assert b"\nblobpool_conflicted_parts 2" in send_request(member, "GET", "/metrics").body

    def run_command(*arguments):
        return cluster.run_cli(*arguments, "--server", right.url).stdout

    assert run_command("cat", "events", "p", "data.bin", "--origin", "left") == "left"
    assert "conflicted" in run_command("ls", "events")
    assert 'left has name conflicts: part_count=2 tables=["events"]' in run_command("status")
    position = left.client.drop_part("events", "p")
    for member in conflicted_members:
        assert member.client.read_file("events", "p", "data.bin", min_position=position) == b"right"


def test_gateway_refuses_a_conflicted_key_until_an_origin_deletes_it(conflicted_members):
    client, origin_client = (conflicted_members[0].make_gateway_client() for _ in range(2))

    def add_origin(request, **_):
        request.url += "?origin=right"

    origin_client.meta.events.register("before-sign.s3.GetObject", add_origin)
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="events")["Contents"]]
    assert keys == ["key", "p/data.bin"]
    for key in keys:
        with pytest.raises(ClientError, match="origin=left and origin=right") as raised:
            client.get_object(Bucket="events", Key=key)
        assert raised.value.response["ResponseMetadata"]["HTTPStatusCode"] == 409
        assert origin_client.get_object(Bucket="events", Key=key)["Body"].read() == b"right"

    client.put_object(Bucket="events", Key="source", Body=b"source")
    for write_key in (
        lambda: client.put_object(Bucket="events", Key="key", Body=b"refused"),
        lambda: client.copy_object(Bucket="events", Key="key", CopySource="events/source"),
    ):
        with pytest.raises(ClientError, match="member=right") as raised:
            write_key()
        assert raised.value.response["ResponseMetadata"]["HTTPStatusCode"] == 409
    left, right = conflicted_members
    right.make_gateway_client().delete_object(Bucket="events", Key="key")
    left.client.list_parts("events", min_position=right.client.drop_part("events", "absent"))
    assert client.get_object(Bucket="events", Key="key")["Body"].read() == b"left"
    client.put_object(Bucket="events", Key="key", Body=b"resolved")

    assert client.get_object(Bucket="events", Key="key")["Body"].read() == b"resolved"
