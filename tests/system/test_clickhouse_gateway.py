"""Real ClickHouse keeps MergeTree tables in the pool, through the gateway."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import BUCKET, wait_until
from harness.clickhouse import CHDB_LIBRARY, ClickHouse, ClickHouseError, format_s3_settings
from harness.s3_endpoint import S3Endpoint
from pool_checks import assert_all_blobs_are_collected, get_blob_bytes, list_all_parts

COLUMNS = "id UInt64, value UInt64, text String"
STORM_SECONDS = 40


@pytest.fixture
def start_clickhouse(require_tool, tmp_path):
    """A function that starts a server with the table db.t on a member's gateway."""
    require_tool(CHDB_LIBRARY)
    with ExitStack() as stack:

        def start(member, disk_type, **options):
            server = stack.enter_context(ClickHouse(tmp_path / f"clickhouse-{member.name}"))
            endpoint = S3Endpoint.from_gateway(member)
            settings = format_s3_settings(endpoint, f"{BUCKET}/t", disk_type, **options)
            server.run_query("CREATE DATABASE db")
            server.run_query(f"CREATE TABLE db.t ({COLUMNS}) ORDER BY id {settings}")
            return server

        yield start


def select_rows(first_id, count):
    columns = "number AS id, cityHash64(id) AS value, hex(SHA256(toString(id))) AS text"
    return f"SELECT {columns} FROM numbers({first_id}, {count})"


def summarize_rows(server, source="db.t"):
    """Reads every column, and returns the row count and a checksum."""
    return server.run_query(f"SELECT count(), sum(cityHash64(id, value, text)) FROM {source}")


def summarize_expected_rows(server, count):
    return summarize_rows(server, f"({select_rows(0, count)})")


def count_parts(server):
    return int(server.run_query("SELECT count() FROM system.parts WHERE active")[0][0])


def assert_table_is_intact(server, row_count):
    assert summarize_rows(server) == summarize_expected_rows(server, row_count)
    assert server.run_query("CHECK TABLE db.t SETTINGS check_query_single_value_result=1") == [[1]]
    assert server.run_query("SELECT name FROM system.detached_parts") == []


def test_s3_disk_inserts_merges_mutates_restarts_and_drops(cluster, start_clickhouse):
    member = cluster.start_member("writer", gateway=True)
    server = start_clickhouse(member, "s3")
    # The last insert makes a wide part, with a file that needs a multipart upload.
    for first_id, count in [(0, 1000), (1000, 1000), (2000, 698_000)]:
        server.run_query(f"INSERT INTO db.t {select_rows(first_id, count)}")
    server.run_query("OPTIMIZE TABLE db.t FINAL")
    assert count_parts(server) == 1
    assert_table_is_intact(server, 700_000)

    server.run_query("ALTER TABLE db.t DELETE WHERE id >= 600000 SETTINGS mutations_sync=1")
    for operator in "+-":
        server.run_query(
            f"ALTER TABLE db.t UPDATE value = value {operator} 1 WHERE 1 SETTINGS mutations_sync=1"
        )
    member.restart(empty_disk=True)
    server.restart()
    assert_table_is_intact(server, 600_000)

    server.run_query("DROP TABLE db.t SYNC")
    wait_until(lambda: not list_all_parts(member), "ClickHouse has deleted its objects")
    assert_all_blobs_are_collected(cluster, member)


def test_two_servers_that_insert_the_same_rows_store_the_bytes_once(cluster, start_clickhouse):
    members = [cluster.start_member(name, gateway=True) for name in ["first", "second"]]
    stored_sizes = []
    for server in [start_clickhouse(member, "s3") for member in members]:
        server.run_query(f"INSERT INTO db.t {select_rows(0, 700_000)}")
        assert_table_is_intact(server, 700_000)
        stored_sizes.append(get_blob_bytes(cluster))
    assert stored_sizes[0] > 40_000_000
    assert stored_sizes[1] < 1.01 * stored_sizes[0]


def test_reader_on_follower_sees_inserts_and_merges(cluster, start_clickhouse):
    source = cluster.start_member("writer", gateway=True)
    follower = cluster.start_member("follower", follow=["writer"], gateway=True)
    writer = start_clickhouse(source, "s3_plain_rewritable")
    wait_until(lambda: list_all_parts(follower) == list_all_parts(source), "the table is relinked")
    reader = start_clickhouse(follower, "s3_plain_rewritable", is_read_only=True)

    for first_id in range(0, 3000, 1000):
        writer.run_query(f"INSERT INTO db.t {select_rows(first_id, 1000)}")
        expected = summarize_expected_rows(writer, first_id + 1000)
        wait_until(
            lambda rows=expected: summarize_rows(reader) == rows, "the reader sees the insert"
        )
    writer.run_query("OPTIMIZE TABLE db.t FINAL")
    wait_until(lambda: count_parts(reader) == 1, "the reader sees the merge")
    assert summarize_rows(reader) == expected


def insert_until_stopped(server, is_stopped, acknowledged_batches):
    """Inserts batches of 100 rows. A batch whose insert fails is not repeated."""
    batch = 0
    while not is_stopped.is_set():
        try:
            server.run_query(f"INSERT INTO db.t {select_rows(batch * 100, 100)}")
            acknowledged_batches.append(batch)
        except ClickHouseError as error:
            print(f"batch {batch} failed: {error}")
        batch += 1


def find_complete_batches(server):
    is_correct = "value = cityHash64(id) AND text = hex(SHA256(toString(id)))"
    rows = server.run_query(
        f"SELECT intDiv(id, 100) AS batch, count(), countIf({is_correct}) FROM db.t GROUP BY batch"
    )
    assert {(int(row[1]), int(row[2])) for row in rows} <= {(100, 100)}
    return {int(row[0]) for row in rows}


@pytest.mark.fleet
@pytest.mark.parametrize("disk_type", ["s3", "s3_plain_rewritable"])
@pytest.mark.long
def test_acknowledged_rows_survive_a_storm_and_a_killed_member(
    start_cluster, start_clickhouse, disk_type
):
    cluster = start_cluster(latency="s3", gc_grace="10s")
    member = cluster.start_member("writer", gateway=True)
    follower = cluster.start_member("follower", follow=["writer"], gateway=True)
    writer = start_clickhouse(member, disk_type)
    readers = []
    if disk_type == "s3_plain_rewritable":
        wait_until(
            lambda: list_all_parts(follower) == list_all_parts(member), "the table is relinked"
        )
        readers.append(start_clickhouse(follower, disk_type, is_read_only=True))
    acknowledged, is_stopped = [], threading.Event()

    def wait_for_inserts():
        target_count = len(acknowledged) + 5
        wait_until(lambda: len(acknowledged) >= target_count, "five more inserts are acknowledged")

    with ThreadPoolExecutor() as executor:
        inserts = executor.submit(insert_until_stopped, writer, is_stopped, acknowledged)
        try:
            wait_for_inserts()
            with cluster.emulator.inject_fault("throttle"):
                time.sleep(STORM_SECONDS)
            wait_for_inserts()
            assert member.client.get_status().lease_lapse_count > 0
            for killed_member in [member, follower]:
                killed_member.restart(empty_disk=killed_member is member)
                wait_for_inserts()
        finally:
            is_stopped.set()
        inserts.result()

    for reader in readers:
        wait_until(
            lambda server=reader: find_complete_batches(server) >= set(acknowledged),
            "the reader has caught up",
        )
    writer.restart()
    assert find_complete_batches(writer) >= set(acknowledged)
    assert writer.run_query("SELECT name FROM system.detached_parts") == []
