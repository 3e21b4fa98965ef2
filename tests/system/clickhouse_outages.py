"""Outages that interrupt ClickHouse's statements."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import BLOB_PREFIX, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Server
from mount_support import get_metric

HEAD_PREFIX = BLOB_PREFIX.replace("blobs", "heads")


def start_servers_without_witness(fleet, follows):
    """As Fleet.start_servers, but every commit of the first server takes two head writes.

    A witness comes and goes with its latency, so a fault could not count on either number.
    The other members therefore advertise a port on which nothing listens.
    """
    servers = [fleet.create_server(name, follow=rules) for name, rules in follows.items()]
    for server in servers[1:]:
        server.member.command += ["--advertise", server.sql_port.address]
    map_in_parallel(Server.restart_with_member, servers)
    return servers


def get_head_writes_per_commit(server):
    """A member with a witness omits the prepare write."""
    return 1 if get_metric(server.member, "witnesses") > 0 else 2


def expect_failures(server, *statements):
    def expect_failure(statement):
        with pytest.raises(ClickHouseError, match=r"temporarily unavailable|QUERY_WAS_CANCELLED"):
            server.run_query(statement, timeout=60)

    with ThreadPoolExecutor(len(statements)) as executor:
        list(executor.map(expect_failure, statements))


def refuse_commits(fleet, writer, probe_count=1):
    """The writes that pass are the statement's probe, unless a lease renewal precedes that."""
    skip_count = probe_count * get_head_writes_per_commit(writer)
    rule = {"operations": ["put"], "key_prefix": HEAD_PREFIX, "skip_count": skip_count}
    return fleet.cluster.emulator.inject_fault(
        "throttle", access_key=writer.member.access_key, **rule
    )


def has_pending_commit(writer):
    return get_metric(writer.member, "mount_pending_transactions") > 0


@contextmanager
def interrupt_commit(fleet, writer, statement, passed_commit_count=0):
    """Yields the future of `statement`, in an outage that began between its probe and its commit.

    Up to `passed_commit_count` commits of the statement precede the outage.
    If the outage refuses the probe instead, the statement has had no effect, and is repeated.
    """

    def count_commits():
        return get_metric(writer.member, "mount_transactions_total")

    def is_decided():
        return reply.done() or (count_commits() > commit_count and has_pending_commit(writer))

    with ThreadPoolExecutor() as executor:
        while True:
            # Commits the deferred changes.
            writer.run_query(f"CREATE VIEW default.barrier_{count_commits():.0f} AS SELECT 1")
            commit_count = count_commits()
            with refuse_commits(fleet, writer, 1 + passed_commit_count):
                reply = executor.submit(writer.run_query, statement)
                wait_until(is_decided, "the statement has passed or failed its probe")
                if not reply.done():
                    yield reply
                    return
            assert "temporarily unavailable" in str(reply.exception())
            wait_until(lambda: not has_pending_commit(writer), "the store has recovered")
