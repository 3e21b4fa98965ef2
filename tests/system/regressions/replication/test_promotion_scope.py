"""A promotion or failback moves all of the old writer's tables and parts, and nothing else."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from blobpool import TransientError
from harness import wait_until
from pool_objects import get_head_key
from raw_api import PART_PATH, send_request
from replication_support import FILES, commit_operations, list_part_names


def get_access(member, table="events"):
    return member.client.request_json("GET", f"/v1/tables/{table}/access")


def request_promotion(member, old_writer_name):
    """Returns the first HTTP status other than 503."""

    def try_promotion():
        status = send_request(member, "POST", "/v1/promotions", {"from": old_writer_name}).status
        return status != 503 and status

    return wait_until(try_promotion, "the promotion is accepted or refused")


@pytest.fixture
def spare(cluster, member):
    return cluster.start_member("spare", follow=[member.name])


def test_failback_returns_a_table_that_the_spare_created(member, spare):
    for table in ("countries", "events"):
        spare.client.insert_part(table, "p1", FILES)
    member.client.promote("spare")
    member.client.insert_part("events", "p2", FILES)
    assert sorted(spare.client.promote("writer").tables) == ["countries", "events"]
    returned_tables = member.client.promote("spare", failback=True).tables
    assert sorted(returned_tables) == ["countries", "events"]


def test_second_writer_keeps_write_access_after_failback(cluster):
    first = cluster.start_member("first", follow=["second"])
    second = cluster.start_member("second", follow=["first"])
    for writer in (first, second):
        writer.client.insert_part("events", writer.name, FILES)
    second.client.promote("first")
    first.client.promote("second", failback=True)
    assert get_access(second)["is_writable"]


def test_promotion_covers_the_name_of_a_dropped_table(member, spare):
    spare.client.insert_part("staging", "p0", FILES)
    spare.client.drop_part("staging", "p0")
    member.client.insert_part("events", "p1", FILES)
    spare.client.promote("writer")
    spare.client.insert_part("staging", "p2", FILES)
    position = spare.client.insert_part("events", "p3", FILES).position
    assert list_part_names(member, min_position=position) == ["p1", "p3"]
    assert list_part_names(member, "staging") == ["p2"]
    assert not get_access(member, "staging")["is_writable"]


def test_replica_drop_on_the_spare_is_local_after_failback(member, spare):
    member.client.insert_part("logs", "p1", FILES)
    spare.client.promote("writer")
    member.client.promote("spare", failback=True)
    position = member.client.insert_part("events", "p1", FILES).position
    assert list_part_names(spare, min_position=position) == ["p1"]
    assert send_request(spare, "PUT", "/v1/follows", {"follows": []}).status == 200
    assert send_request(spare, "DELETE", PART_PATH).status in (204, 409)
    # A restarted member serves a table only after it has applied the logs of its sources.
    member.terminate()
    member.restart()
    assert list_part_names(member) == ["p1"]


def test_stopped_reader_of_the_old_writer_prevents_the_drop_of_the_new_one(cluster, member, spare):
    reader = cluster.start_member("reader", follow=["writer"])
    position = member.client.insert_part("events", "p1", FILES).position
    assert list_part_names(reader, min_position=position) == ["p1"]
    member.terminate()
    reader.terminate()
    spare.client.promote("writer")
    spare.client.insert_part("events", "merged", FILES, replace=["p1"])
    spare.terminate()
    member.restart()
    command = ["member", "drop", "spare", "--to", "writer", *cluster.pool_arguments]
    assert "member=reader is stopped" in cluster.run_cli(*command, check=False).stderr
    reader.restart()
    cluster.run_cli(*command)
    assert list_part_names(reader) == ["merged"]


def test_third_member_gets_the_parts_after_an_interrupted_promotion(cluster, member):
    member.client.insert_part("events", "p1", FILES)
    second, third = cluster.start_member("second"), cluster.start_member("third")
    head_key = get_head_key(cluster, "second")
    cluster.emulator.add_fault(
        "throttle", access_key="second", key_prefix=head_key, operations=["put"]
    )
    with suppress(TransientError):
        second.make_client(retry_timeout=0, request_timeout=3).promote("writer")
    wait_until(lambda: get_access(member)["writer"] == "second", "the handover is committed")
    second.kill()
    cluster.emulator.clear_faults()
    for old_writer_name in ("second", "writer"):
        request_promotion(third, old_writer_name)
    assert list_part_names(third) == ["p1"]


def test_former_writer_is_promoted_after_its_relay_tried_to_drop_a_replica(cluster):
    first = cluster.start_member("first", follow=["relay"])
    second = cluster.start_member("second")
    relay = cluster.start_member("relay", follow=["second"])
    first.client.insert_part("events", "p1", FILES)
    second.client.promote("first")
    position = second.client.insert_part("events", "p2", FILES).position
    assert "p2" in list_part_names(relay, min_position=position)
    assert send_request(relay, "DELETE", "/v1/tables/events/parts/p2").status == 409
    second.terminate()
    assert request_promotion(first, "second") == 200
    assert list_part_names(first) == ["p1", "p2"]


def test_spare_is_promoted_after_it_tried_to_drop_a_conflicted_part(cluster):
    writer = cluster.start_member("writer", follow=["other"])
    other = cluster.start_member("other")
    spare = cluster.start_member("spare", follow=["writer"])
    position = writer.client.insert_part("events", "p1", FILES).position
    assert list_part_names(spare, min_position=position) == ["p1"]
    assert send_request(spare, "DELETE", PART_PATH).status == 409
    position = other.client.insert_part("events", "p1", {"data": b"other"}).position
    assert writer.client.list_parts("events", min_position=position)[0].is_conflicted
    writer.terminate()
    assert request_promotion(spare, "writer") == 200
    assert spare.client.read_file("events", "p1", "data", origin="writer") == FILES["data"]


def test_relink_and_drop_on_the_spare_keep_the_writers_part_after_failback(member, spare):
    member.client.insert_part("logs", "p1", FILES)
    spare.client.promote("writer")
    member.client.promote("spare", failback=True)
    position = member.client.insert_part("events", "p1", FILES).position
    assert list_part_names(spare, min_position=position) == ["p1"]
    relink = {"op": "relink", "source": "writer", "table": "events", "part": "p1"}
    commit_operations(spare, [relink])
    send_request(spare, "DELETE", PART_PATH)
    position = spare.client.insert_part("other", "p1", FILES).position
    assert list_part_names(member, min_position=position) == ["p1"]


def run_overlapping_promotions(
    start_cluster, first_state, has_failed_back=False, has_own_table=True
):
    """Promotes `third` from `second` while the handover from `first` to `second` is in flight.

    Returns the part names of the resulting writer.
    """
    cluster = start_cluster(lease_ttl="60s", gc_grace="10m")
    first, second, third = (cluster.start_member(name) for name in ("first", "second", "third"))
    if has_failed_back:
        first.client.insert_part("other", "p1", FILES)
        second.client.promote("first", table="other")
        first.client.promote("second", failback=True)
    first.client.insert_part("events", "p1", FILES)
    if has_own_table:
        second.client.insert_part("logs", "p1", FILES)
    if first_state == "stopped":
        first.terminate()

    def has_pending_move():
        return any(table.pending_moves for table in third.client.list_catalog())

    cluster.emulator.add_fault(
        "stall",
        delay_seconds=3,
        access_key="second" if first_state == "stopped" else "first",
        operations=["put"],
        key_prefix=get_head_key(cluster, "first"),
    )
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(request_promotion, second, "first")
        wait_until(lambda: has_pending_move() or promotion.done(), "the move is recorded")
        if first_state != "running":
            wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "a PUT is stalled")
        if first_state == "paused":
            first.pause()
        try:
            request_promotion(third, "second")
        finally:
            if first_state == "paused":
                first.resume()
        cluster.emulator.clear_faults()
        promotion.result()
    return list_part_names({"second": second, "third": third}[get_access(second)["writer"]])


@pytest.mark.parametrize(
    ("first_state", "has_own_table"), [("running", False), ("running", True), ("stopped", True)]
)
def test_writer_has_the_parts_after_two_overlapping_promotions(
    start_cluster, first_state, has_own_table
):
    part_names = run_overlapping_promotions(start_cluster, first_state, has_own_table=has_own_table)
    assert part_names == ["p1"]


@pytest.mark.parametrize(("first_state", "has_failed_back"), [("paused", False), ("stopped", True)])
def test_writer_has_the_parts_after_a_paused_or_repeated_handover(
    start_cluster, first_state, has_failed_back
):
    part_names = run_overlapping_promotions(start_cluster, first_state, has_failed_back)
    assert part_names == ["p1"]


def test_promotion_covers_a_name_that_a_third_writer_has_dropped(cluster, member):
    third_writer = cluster.start_member("third")
    spare = cluster.start_member("spare", follow=["writer", "third"])
    third_writer.client.insert_part("staging", "p0", FILES)
    position = third_writer.client.drop_part("staging", "p0")
    assert list_part_names(spare, "staging", min_position=position) == []
    member.client.insert_part("events", "p1", FILES)
    spare.client.promote("writer")
    spare.client.insert_part("staging", "p2", FILES)
    position = spare.client.insert_part("events", "p3", FILES).position
    assert list_part_names(member, min_position=position) == ["p1", "p3"]
    part_names = list_part_names(member, "staging")
    assert part_names == ["p2"]


def test_old_writer_keeps_the_replica_of_a_former_source(member, spare):
    table = "staging"
    member.client.insert_part("events", "own", FILES)
    position = spare.client.insert_part(table, "kept", FILES).position
    member.client.request_json("POST", "/v1/follows", {"follows": ["spare"]})
    assert "kept" in list_part_names(member, table, min_position=position)
    member.client.request_json("DELETE", "/v1/follows", {"follows": ["spare"]})
    member.terminate()
    member.restart()
    spare.client.drop_part(table, "kept")
    assert request_promotion(spare, "writer") == 200
    member.terminate()
    member.restart()
    assert "kept" in list_part_names(member, table)
