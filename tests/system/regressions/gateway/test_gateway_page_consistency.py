"""One page of a gateway listing shows one state of its table."""

from concurrent.futures import ThreadPoolExecutor

from blobpool import Rename
from harness import map_in_parallel

MAX_KEY_COUNT = 10


def test_page_with_a_large_common_prefix_shows_one_name_of_a_renamed_part(cluster):
    member = cluster.start_member("writer", gateway=True)
    gateway = member.make_gateway_client()
    member.client.insert_part("events", "first", {"file": b"rows"})
    map_in_parallel(
        lambda index: gateway.put_object(Bucket="events", Key=f"middle/{index}", Body=b"rows"),
        range(2 * MAX_KEY_COUNT),
    )

    def rename_repeatedly():
        for source, target in [("first", "second"), ("second", "first")] * 150:
            member.client.commit_transaction([Rename("events", source, "events", target)])

    pages = set()
    with ThreadPoolExecutor() as executor:
        renames = executor.submit(rename_repeatedly)
        while not renames.done():
            page = gateway.list_objects_v2(Bucket="events", Delimiter="/", MaxKeys=MAX_KEY_COUNT)
            pages.add(tuple(entry["Prefix"] for entry in page["CommonPrefixes"]))
    renames.result()
    assert pages <= {("first/", "middle/"), ("middle/", "second/")}
