"""SYSTEM STOP MERGES stays in effect when the agent reloads or restores a table."""

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_recovery
from harness import wait_until
from known_bugs import xfail_known_bug


def reload_table(fleet, writer):
    with fleet.cluster.emulator.inject_fault("throttle"):
        assert find_error(writer, "ALTER TABLE t MODIFY SETTING old_parts_lifetime = 400")
        wait_until(lambda: "clickhouse_table_in_doubt" in writer.member.read_log(), "t is in doubt")
    wait_for_recovery(writer)
    wait_until(
        lambda: not find_error(writer, "INSERT INTO t VALUES (2, '2100-01-01')"), "t is reloaded"
    )


def restore_table(fleet, writer):
    writer.member.client.create_snapshot("s")
    writer.run_query("INSERT INTO t VALUES (2, '2100-01-01')")
    fleet.cluster.run_cli(
        "snapshot", "restore", "s", "--table", "default.t", "--server", writer.member.url
    )


@pytest.mark.parametrize("replace_instance", [reload_table, restore_table])
def test_stopped_merges_keep_expired_rows_after_a_reload(fleet, replace_instance):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE TABLE t (id UInt64, day Date) ORDER BY id TTL day",
        "SYSTEM STOP MERGES t",
        "SYSTEM STOP TTL MERGES t",
        "INSERT INTO t VALUES (1, '2020-01-01')",
    )
    replace_instance(fleet, writer)
    # It fails while merges are stopped.
    find_error(writer, "OPTIMIZE TABLE t FINAL")
    row_count = writer.fetch_value("SELECT countIf(id = 1) FROM t")
    with xfail_known_bug("reload_discards_stop_ttl_merges", is_race=True):
        assert row_count == 1
