"""A writer renames the tables that it has always written without a member that it has replaced."""

import contextlib

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables
from harness.clickhouse import ClickHouseError


def test_own_tables_are_swapped_while_the_former_writer_is_down(fleet):
    first, second = fleet.start_servers({"first": ["second"], "second": ["first"]})
    create_tables(first, "promoted")
    create_tables(second, "live", "staged")
    expected_names = [["live"], ["promoted"], ["staged"]]
    for server in (first, second):
        wait_for_rows(server, "SHOW TABLES FROM d", expected_names)
    fleet.cluster.run_cli("promote", "--server", second.member.url, "--from", "first")
    wait_for_rows(second, "SHOW TABLES FROM d", expected_names)
    first.member.kill()
    with contextlib.suppress(ClickHouseError):
        second.run_query("RENAME TABLE d.live TO d.old, d.staged TO d.live, d.old TO d.staged")
    assert second.run_query("SHOW TABLES FROM d") == expected_names
