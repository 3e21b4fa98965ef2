"""The retry of a committed mutation succeeds, whatever files its base has by then."""

from contextlib import suppress

from blobpool import InvalidArgumentError


def test_retry_succeeds_if_base_has_directory_with_path_of_written_file(member):
    def mutate_part():
        return member.client.insert_part(
            "events", "p2", {"index": b"new"}, base="p1", idempotency_key="mutation"
        )

    member.client.insert_part("events", "p1", {"data": b"rows"})
    mutate_part()
    member.client.insert_part("events", "p1", {"index/data": b"rows"}, replace=["p1"])
    retry_result = None
    with suppress(InvalidArgumentError):
        retry_result = mutate_part()
    assert retry_result is not None
