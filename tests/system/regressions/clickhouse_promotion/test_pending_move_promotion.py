"""A MOVE PARTITION in an outage stays whole in a promotion of only one of its tables."""

import itertools

import pytest

from clickhouse_checks import run_statements, wait_for_recovery, wait_for_rows
from clickhouse_outages import (
    HEAD_PREFIX,
    get_head_writes_per_commit,
    start_servers_without_witness,
)
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness import wait_until
from harness.clickhouse import ClickHouseError


def try_statement(server, statement):
    """Returns whether `statement` was acknowledged."""
    try:
        server.run_query(statement)
    except ClickHouseError:
        return False
    return True


def test_moved_rows_do_not_return_to_the_source(fleet):
    writer, spare = start_servers_without_witness(fleet, {"writer": [], "spare": ["writer"]})
    create_tables(writer)
    settings = "SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0"
    run_statements(
        writer,
        *[f"CREATE TABLE d.{name} {MERGE_TREE} {settings}" for name in ("source", "target")],
        *[f"INSERT INTO d.source VALUES ({row_id})" for row_id in (1, 2, 3)],
    )
    wait_for_rows(spare, "SELECT count() FROM d.source", [[3]])
    arguments = ("--server", spare.member.url, "--from", "writer", "--table", "d.target")
    # The probe and the first commit pass, unless a lease renewal or a cleanup precedes them.
    # An attempt on a table in doubt sends no request, so the fault need not fire.
    emulator = fleet.cluster.emulator
    rule = {
        "operations": ["put"],
        "key_prefix": HEAD_PREFIX,
        "access_key": writer.member.access_key,
    }
    for attempt_index in itertools.count():
        skip_count = (2 + attempt_index // 4) * get_head_writes_per_commit(writer)
        fault_id = emulator.add_fault("throttle", skip_count=skip_count, **rule)
        try:
            if try_statement(writer, "ALTER TABLE d.source MOVE PARTITION () TO TABLE d.target"):
                fleet.cluster.run_cli("promote", *arguments)
                break
        finally:
            emulator.remove_fault(fault_id)
        wait_for_recovery(writer)
    wait_until(
        lambda: try_statement(writer, "INSERT INTO d.source VALUES (4)"), "d.source is writable"
    )
    assert list_ids(spare, "target") == [1, 2, 3]
    wait_for_rows(spare, "SELECT max(id) FROM d.source", [[4]])
    assert set(list_ids(spare, "source")) == {4}


@pytest.mark.parametrize(("promoted", "staying"), [("source", "target"), ("target", "source")])
def test_failed_move_keeps_its_row_in_a_promotion_of_one_table(fleet, promoted, staying):
    writer, spare = start_servers_without_witness(fleet, {"writer": [], "spare": ["writer"]})
    create_tables(writer, "source", "target")
    # The view commits the deferred changes.
    run_statements(writer, "INSERT INTO d.source VALUES (1)", "CREATE VIEW d.barrier AS SELECT 1")
    emulator = fleet.cluster.emulator
    rule = {"key_prefix": HEAD_PREFIX, "access_key": writer.member.access_key}
    # The probe passes. The first commit takes effect, but the writer cannot learn that.
    emulator.add_fault("throttle", operations=["get"], **rule)
    emulator.add_fault(
        "lost_reply",
        operations=["put"],
        skip_count=2 * get_head_writes_per_commit(writer) - 1,
        applied_probability=1,
        **rule,
    )
    assert not try_statement(writer, "ALTER TABLE d.source MOVE PARTITION () TO TABLE d.target")
    writer.member.pause()
    try:
        spare.member.client.promote("writer", table=f"d.{promoted}")
        emulator.clear_faults()
    finally:
        writer.member.resume()
    wait_for_rows(writer, f"INSERT INTO d.{staying} VALUES (2)", [])
    wait_for_rows(spare, f"SELECT max(id) FROM d.{staying}", [[2]])
    assert (list_ids(spare, "source") + list_ids(spare, "target")).count(1) == 1
