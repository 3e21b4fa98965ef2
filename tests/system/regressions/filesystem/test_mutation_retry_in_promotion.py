"""The retry of a committed mutation never fails permanently during a promotion."""

from concurrent.futures import ThreadPoolExecutor

from harness import POOL_PREFIX, wait_until
from raw_api import make_tar, send_request
from replication_support import FILES, list_part_names


def send_mutation(member):
    target = "/v1/tables/events/parts/p2?base=p1&replace=p1"
    return send_request(member, "PUT", target, make_tar({"b": b"b"}), {"Idempotency-Key": "key"})


def test_mutation_retry_before_acceptance_is_not_404(cluster, member):
    new_writer = cluster.start_member("db2", follow=[member.name])
    member.client.insert_part("events", "p1", FILES)
    position = send_mutation(member).document["position"]
    assert list_part_names(new_writer, min_position=position) == ["p2"]
    catalog_key = f"{POOL_PREFIX}/pool/catalog"
    cluster.emulator.add_fault(
        "throttle", key_prefix=catalog_key, access_key="db2", operations=["put"]
    )
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(new_writer.client.promote, member.name)
        wait_until(
            lambda: new_writer.client.get_table_access("events").writer == "db2",
            "db2 knows the handover",
        )
        status = send_mutation(new_writer).status
        assert not new_writer.client.get_table_access("events").is_writable
        cluster.emulator.clear_faults()
        promotion.result()
    assert send_mutation(new_writer).status == 200
    assert status in (200, 503)
