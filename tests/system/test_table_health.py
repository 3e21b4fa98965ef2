"""Each table's writer, lag and state, from any member and in the metrics."""

import time
from urllib.parse import urlencode

import pytest
from prometheus_client.parser import text_string_to_metric_families

from clickhouse_checks import wait_for_rows
from harness import map_in_parallel, wait_until
from mount_support import get_metric
from raw_api import assert_error, send_request
from test_clickhouse_reloads import run_planning_query


def fetch_tables(member, **parameters):
    return member.client.request_json("GET", f"/v1/health/tables?{urlencode(parameters)}")


def wait_for_states(observer, expected_states, **parameters):
    """`expected_states` has the name and the state of each table, in order."""

    def find_document():
        document = fetch_tables(observer, **parameters)
        states = [(table["name"], table["state"]) for table in document["tables"]]
        is_complete = all(table["copies"] for table in document["tables"])
        return document if states == expected_states and is_complete else None

    return wait_until(find_document, f"the tables have states={expected_states}", interval=0.2)


def get_copy_states(table):
    return {copy["member"]: copy["state"] for copy in table["copies"]}


def list_table_samples(member):
    text = send_request(member, "GET", "/metrics").body.decode()
    families = text_string_to_metric_families(text)
    samples = (sample for family in families for sample in family.samples)
    return [sample for sample in samples if sample.name.startswith("blobpool_table_")]


def test_any_member_finds_the_stale_tables_among_many(cluster):
    (busy, stopped), (reader,) = cluster.start_fleet(2, 1)
    observer = cluster.start_member("observer")
    names = [f"a{index:03}" for index in range(120)]
    map_in_parallel(lambda name: busy.client.insert_part(name, "p", {"f": b"123"}), names)
    stopped.client.insert_part("z", "p", {"f": b"1"})
    wait_until(lambda: len(reader.client.list_tables()) == 121, "the reader has every table")

    document = wait_for_states(observer, [("a000", "healthy"), ("a001", "healthy")], limit=2)
    table = document["tables"][0]
    assert (table["writers"], table["part_count"], table["bytes"]) == (["writer-0"], 1, 3)
    assert get_copy_states(table) == {"writer-0": "writable", "reader-0": "current"}
    assert document["table_count"] == 121
    assert fetch_tables(observer, search="11", limit=1)["table_count"] == 11

    [stopped_id] = [
        member["namespace_id"]
        for member in observer.client.request_json("GET", "/v1/members")["members"]
        if member["name"] == "writer-1"
    ]
    with cluster.emulator.inject_fault(
        "throttle", access_key=reader.access_key, key_prefix=f"pool/heads/{stopped_id}"
    ):
        stopped.terminate()
        wait_until(lambda: get_metric(reader, "table_states", state="stale"), "a stale table")
        document = wait_for_states(observer, [("z", "no_writer"), ("a000", "healthy")], limit=2)
        samples = list_table_samples(reader)
    table = document["tables"][0]
    assert "writer-1 does not serve it" in table["cause"]
    assert get_copy_states(table) == {"reader-0": "stale"}
    assert "behind writer-1: it has no peer connection" in table["copies"][0]["cause"]
    assert table["lag_seconds"] > 5

    # 100 tables, and a count and a lag for each writer.
    assert len(samples) == 104
    values = {(sample.name, *sorted(sample.labels.items())): sample.value for sample in samples}
    writer_label = ("writer", "writer-1")
    assert (
        values["blobpool_table_lag_seconds", ("state", "stale"), ("table", "z"), writer_label] > 5
    )
    assert values["blobpool_table_max_lag_seconds", writer_label] > 5
    assert values["blobpool_table_states", ("state", "current"), ("writer", "writer-0")] == 120


def test_table_that_is_no_longer_followed_is_not_current(cluster, member):
    reader = cluster.start_member("reader", follow=["writer"])
    name = 'a "b" \\ {c},é'
    position = member.client.insert_part(name, "p", {"f": b"1"}).position
    reader.client.list_parts(name, min_position=position)
    cluster.run_cli("follow", "remove", "writer", "--server", reader.url)

    [table] = wait_for_states(member, [(name, "healthy")], search='"b" \\')["tables"]
    assert get_copy_states(table) == {"writer": "writable", "reader": "unfollowed"}
    assert list_table_samples(reader)[-1].labels == {
        "table": name,
        "writer": "writer",
        "state": "unfollowed",
    }


@pytest.mark.parametrize("limit", ["0", "1001", "x"])
def test_invalid_limit_is_refused(member, limit):
    reply = send_request(member, "GET", f"/v1/health/tables?limit={limit}")
    assert_error(reply, 400, "invalid_argument")


def test_writer_names_the_query_that_keeps_a_readers_table_stale(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    writer.run_query("CREATE DATABASE d")
    for table in ("d.other", "d.slow"):
        writer.run_query(f"CREATE TABLE {table} ORDER BY id AS SELECT 1 AS id")
        wait_for_rows(reader, f"SELECT count() FROM {table}", [[1]])

    with run_planning_query(reader, "d.slow") as query_id:
        writer.run_query("ALTER TABLE d.slow ADD COLUMN added UInt8")
        wait_until(lambda: query_id in fetch_tables(writer.member)["tables"][0]["cause"], "a cause")
        document = wait_for_states(writer.member, [("d.slow", "stale"), ("d.other", "healthy")])
    assert get_copy_states(document["tables"][0]) == {"reader": "stale", "writer": "writable"}

    reader.kill()
    wait_for_states(writer.member, [("d.slow", "unavailable")], search="slow")
    reader.restart()
    wait_for_states(writer.member, [("d.other", "healthy"), ("d.slow", "healthy")])


def test_request_counts_and_their_cost_are_the_stores(cluster, member):
    def fetch_member_figures():
        store = member.client.request_json("GET", "/v1/status")["store"]
        return {entry["operation"]: entry for entry in store["operations"]}

    def fetch_stable_figures():
        """Returns None if the member has begun a request meanwhile."""
        operations = fetch_member_figures()
        store = cluster.emulator.get_statistics()["by_access_key"][member.access_key]
        if fetch_member_figures() != operations:
            return None
        excess_counts = {
            name: store["requests"][name] - entry["request_count"]
            for name, entry in operations.items()
        }
        return operations, excess_counts, store["cost_usd"]

    # At the start, the S3 client repeats a refused PUT with an unquoted ETag, which is not counted.
    # A request in flight lowers the store's excess.
    repeated_count = 0
    for _ in range(20):
        _, excess_counts, _ = wait_until(fetch_stable_figures, "the counts are stable")
        repeated_count = max(repeated_count, excess_counts["PUT"])
        time.sleep(0.05)
    assert repeated_count <= 2
    for index in range(3):
        member.client.insert_part("t", str(index), {"f": bytes([index]) * 1_000_000})
    member.client.collect_garbage()

    def find_equal_counts():
        figures = fetch_stable_figures()
        expected_excess = {"PUT": repeated_count, "GET": 0, "LIST": 0, "DELETE": 0}
        return figures if figures and figures[1] == expected_excess else None

    operations, _, cost = wait_until(find_equal_counts, "the member and the store count the same")
    repeated_cost = (
        repeated_count * operations["PUT"]["cost_usd"] / operations["PUT"]["request_count"]
    )
    member_cost = sum(entry["cost_usd"] for entry in operations.values())
    assert member_cost + repeated_cost == pytest.approx(cost)
    for name in ("PUT", "GET", "LIST"):
        count, cost = operations[name]["request_count"], operations[name]["cost_usd"]
        assert get_metric(member, "store_operations_total", operation=name) >= count > 0
        assert get_metric(member, "store_cost_usd_total", operation=name) >= cost * 0.999 > 0
