"""The SQL endpoint through promotions, failovers and restarts."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from clickhouse_tables import create_tables, list_ids, repeat_in_background
from harness import wait_until
from sql_endpoint_support import (
    CONSISTENT,
    get_error_class,
    post_request,
    start_endpoints,
    wait_until_readable,
)


def kill_server(server):
    server.member.kill()
    server.kill()


def test_planned_promotions_fail_no_statement(fleet):
    servers = start_endpoints(fleet, {"first": [], "second": [], "reader": ["--read-only"]})
    first, second, reader = servers
    create_tables(first, "t")
    row_ids = itertools.count()
    acknowledged_ids = []

    def insert_and_read(server):
        row_id = next(row_ids)
        server.endpoint.run_query(f"INSERT INTO d.t VALUES ({row_id})")
        acknowledged_ids.append(row_id)
        query = f"SELECT count() FROM d.t WHERE id = {row_id}"
        assert reader.endpoint.run_query(query, settings=CONSISTENT) == [[1]]

    def wait_for_inserts():
        expected_count = len(acknowledged_ids) + 6
        wait_until(lambda: len(acknowledged_ids) >= expected_count, "the inserts continue")

    with repeat_in_background(*[lambda s=server: insert_and_read(s) for server in servers]):
        for old_writer, new_writer in [(first, second), (second, first)]:
            wait_for_inserts()
            new_writer.member.client.promote(old_writer.name)
        wait_for_inserts()
    assert list_ids(first, "t") == sorted(acknowledged_ids)


def test_statements_wait_for_a_failover(start_fleet):
    writer, spare, reader = start_endpoints(
        start_fleet(lease_ttl="5s"),
        {"writer": [], "spare": ["--failover-for", "writer"], "reader": ["--read-only"]},
    )
    create_tables(writer, "t")
    wait_until_readable(spare, reader)
    writer.member.wait_for_successor()
    reader.endpoint.run_query("INSERT INTO d.t VALUES (1)")
    kill_server(writer)
    assert reader.endpoint.run_query("SELECT id FROM d.t", settings=CONSISTENT) == [[1]]
    run_query = reader.endpoint.run_query
    run_query("INSERT INTO d.t VALUES (2)")
    run_query("CREATE TABLE d.copy ORDER BY id AS SELECT id FROM d.t")
    assert list_ids(spare, "copy") == [1, 2]


def test_consistent_read_waits_for_a_writer_that_lost_its_disk(start_fleet):
    writer, reader = start_endpoints(
        start_fleet(lease_ttl="5s", latency="s3"), {"writer": [], "reader": ["--read-only"]}
    )
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    kill_server(writer)
    with ThreadPoolExecutor() as executor:
        rows = executor.submit(reader.endpoint.run_query, "SELECT id FROM d.t", settings=CONSISTENT)
        writer.restart_with_member(empty_disk=True)
        assert rows.result() == [[1]]


def test_query_goes_to_a_peer_while_the_local_clickhouse_is_down(fleet):
    writer, reader = start_endpoints(fleet, {"writer": [], "reader": ["--read-only"]})
    create_tables(writer, "t")
    reader.endpoint.run_query("INSERT INTO d.t VALUES (1)")
    reader.kill()
    assert list_ids(reader.endpoint, "t") == [1]


def test_write_is_not_sent_again_after_its_server_is_lost(fleet):
    writer, reader = start_endpoints(
        fleet, {"writer": [], "reader": ["--read-only", "--sql-wait-timeout", "5s"]}
    )
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_until(
        lambda: post_request(reader, "OPTIMIZE TABLE d.t").status == 200, "the route is known"
    )
    with ThreadPoolExecutor() as executor:
        writer.run_query("SYSTEM STOP MERGES d.t")
        statement = "ALTER TABLE d.t DELETE WHERE id = 1 SETTINGS mutations_sync = 1"
        pending = executor.submit(post_request, reader, statement)
        count_query = "SELECT count() FROM system.mutations"
        wait_until(lambda: writer.fetch_value(count_query), "the mutation is running")
        writer.kill()
        assert get_error_class(pending.result()) == "outcome-unknown"
    response = post_request(reader, "INSERT INTO d.t VALUES (2)")
    assert (response.status, get_error_class(response)) == (503, "transient")
    writer.restart()
    assert writer.fetch_value(count_query) == 1
    assert 2 not in list_ids(writer, "t")


def test_members_restart_fails_no_forwarded_statement(fleet):
    writer, reader = start_endpoints(fleet, {"writer": [], "reader": ["--read-only"]})
    create_tables(writer, "t")
    acknowledged_ids = []

    def insert_row():
        reader.endpoint.run_query(f"INSERT INTO d.t VALUES ({len(acknowledged_ids)})")
        acknowledged_ids.append(len(acknowledged_ids))

    with repeat_in_background(insert_row):
        wait_until(lambda: acknowledged_ids, "an insert succeeds")
        assert writer.member.terminate() == 0
        writer.member.restart(keep_mount=True)
        expected_count = len(acknowledged_ids) + 3
        wait_until(lambda: len(acknowledged_ids) >= expected_count, "the inserts continue")
    assert list_ids(writer, "t") == acknowledged_ids
