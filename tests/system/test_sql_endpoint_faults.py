"""The SQL endpoint through promotions, failovers and restarts."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_tables import create_tables, list_ids, repeat_in_background
from harness import wait_until
from harness.clickhouse import ClickHouseClient
from harness.haproxy import HAPROXY, ConfiguredProxy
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


class Workload:
    """Clients that insert a row and read it, and fail at the first error."""

    def __init__(self, clients):
        self._clients = clients
        self._row_ids = itertools.count()
        self._round_counts = [0] * len(clients)
        self._has_failed = False
        self.acknowledged_ids = []

    @contextlib.contextmanager
    def run_clients(self):
        indexes = range(len(self._clients))
        with repeat_in_background(
            *[lambda index=index: self._run_round(index) for index in indexes]
        ):
            self.wait_for_progress()
            yield

    def wait_for_progress(self):
        """Waits until each client has run a whole round, or one has failed."""
        start_counts = list(self._round_counts)
        wait_until(
            lambda: (
                self._has_failed
                or all(a >= b + 2 for a, b in zip(self._round_counts, start_counts, strict=True))
            ),
            "every client continues",
            timeout=120,
        )

    def _run_round(self, index):
        run_query = self._clients[index].run_query
        row_id = next(self._row_ids)
        try:
            run_query(f"INSERT INTO d.t VALUES ({row_id})")
            self.acknowledged_ids.append(row_id)
            for table in ["t", "copy"]:
                query = f"SELECT count() FROM d.{table} WHERE id = {row_id}"
                assert run_query(query) in ([[0]], [[1]])
                assert run_query(query, settings=CONSISTENT) == [[1]]
        except BaseException:
            self._has_failed = True
            raise
        self._round_counts[index] += 1


def create_table_with_view(server):
    create_tables(server, "t", "copy")
    server.run_query("CREATE MATERIALIZED VIEW d.view TO d.copy AS SELECT id FROM d.t")


def test_planned_promotions_fail_no_statement(fleet):
    servers = start_endpoints(fleet, {"first": [], "second": [], "reader": ["--read-only"]})
    first, second, _ = servers
    create_table_with_view(first)
    workload = Workload([server.endpoint for server in servers] * 2)
    with workload.run_clients():
        for old_writer, new_writer in [(first, second), (second, first)]:
            new_writer.member.client.promote(old_writer.name)
            workload.wait_for_progress()
    assert list_ids(first, "t") == list_ids(first, "copy") == sorted(workload.acknowledged_ids)


def format_balancer_configuration(proxy, servers):
    """A plain load balancer, which repeats no request."""
    lines = [
        *("listen sql", "mode http", f"bind {proxy.port.address}", "option httpchk GET /ping"),
        *("timeout connect 60s", "timeout check 60s", "timeout client 1h", "timeout server 1h"),
        *[f"server {s.name} {s.sql_port.address} check inter 100ms fall 1 rise 1" for s in servers],
    ]
    return "\n".join(lines) + "\n"


def test_rolling_restart_fails_no_statement(fleet, tmp_path, require_tool):
    require_tool(HAPROXY)
    flags = ["--sql-shutdown-delay", "5s", "--drain-timeout", "50s"]
    servers = start_endpoints(
        fleet, {"writer": flags, "second": flags, "reader": ["--read-only", *flags]}
    )
    create_table_with_view(servers[0])
    with ConfiguredProxy(tmp_path) as proxy:
        proxy.start_with(format_balancer_configuration(proxy, servers))
        workload = Workload([ClickHouseClient(proxy.url)] * 6)
        with workload.run_clients():
            for server in servers:
                assert server.member.terminate() == 0
                server.restart_with_member()
                wait_until_readable(server)
                workload.wait_for_progress()
    expected_ids = sorted(workload.acknowledged_ids)
    assert list_ids(servers[0], "t") == list_ids(servers[0], "copy") == expected_ids


@pytest.mark.parametrize("fault", ["kill", "pause", "pause_clickhouse"])
def test_writers_loss_fails_only_the_statements_sent_to_it(start_fleet, fault):
    writer, spare, reader = start_endpoints(
        start_fleet(lease_ttl="5s"),
        {"writer": [], "spare": ["--failover-for", "writer"], "reader": ["--read-only"]},
    )
    create_table_with_view(writer)
    wait_until_readable(spare, reader)
    writer.member.wait_for_successor()
    endless_insert = (
        "INSERT INTO d.t SELECT number FROM system.numbers WHERE sleepEachRow(0.01)"
        " SETTINGS max_block_size = 1"
    )
    workload = Workload([spare.endpoint, reader.endpoint] * 3)
    with ThreadPoolExecutor() as executor:
        sent = executor.submit(post_request, reader, endless_insert, query_id="sent")
        query = "SELECT count() FROM system.processes WHERE query_id = 'sent'"
        wait_until(lambda: writer.fetch_value(query), "the statement runs on the writer")
        try:
            if fault == "pause_clickhouse":
                writer.pause()
                # Until the member notices that, it sends further statements.
                wait_until(lambda: not writer.member.is_ready("write=d.t"), "the writer is unready")
            else:
                for process in [writer.member, writer]:
                    getattr(process, fault)()
            with workload.run_clients():
                assert get_error_class(sent.result(timeout=120)) == "outcome-unknown"
        finally:
            kill_server(writer)
    assert list_ids(spare, "t") == list_ids(spare, "copy") == sorted(workload.acknowledged_ids)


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


def test_consistent_write_does_not_wait_for_a_silent_old_writer(fleet):
    # The timeout of one consistent admission is longer than the reader's.
    writer, spare, reader = start_endpoints(
        fleet,
        {
            "writer": [],
            "spare": ["--failover-for", "writer"],
            "reader": ["--read-only", "--sql-wait-timeout", "20s"],
        },
    )
    create_tables(writer, "t")
    wait_until_readable(spare, reader)
    writer.member.wait_for_successor()
    reader.endpoint.run_query("INSERT INTO d.t VALUES (1)")
    try:
        writer.member.pause()
        writer.pause()
        wait_until(lambda: spare.member.is_ready("write=d.t"), "the spare writes the table")
        reader.endpoint.run_query("INSERT INTO d.t SELECT id + 1 FROM d.t")
    finally:
        kill_server(writer)
    assert list_ids(spare, "t") == [1, 2]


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


def test_forwarded_queries_leave_a_peer_that_is_lost(fleet):
    *peers, reader = start_endpoints(fleet, {"first": [], "second": [], "reader": ["--read-only"]})
    wait_until_readable(*peers)
    reader.kill()
    ports = []

    def wait_for_ports(servers):
        ports.clear()
        expected_ports = {server.tcp_port.number for server in servers}
        wait_until(lambda: len(ports) > 100 and set(ports) >= expected_ports, "queries run")

    with repeat_in_background(
        lambda: ports.append(reader.endpoint.fetch_value("SELECT tcpPort()"))
    ):
        wait_for_ports(peers)
        kill_server(peers[0])
        wait_for_ports(peers[1:])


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
