"""A refresh that an outage has failed is repeated after the recovery."""

from contextlib import nullcontext

import pytest

from clickhouse_checks import run_statements, wait_for_recovery, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables
from harness import wait_until


@pytest.mark.parametrize("has_outage", [False, True])
def test_refreshable_view_is_current_after_an_outage(fleet, has_outage):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    run_statements(
        writer,
        "INSERT INTO d.t VALUES (1)",
        # The default of 2 retries only requires a longer outage.
        "CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR SETTINGS refresh_retries = 0"
        f" {MERGE_TREE} EMPTY AS SELECT id FROM d.t",
    )
    with fleet.cluster.emulator.inject_fault("throttle") if has_outage else nullcontext():
        writer.run_query("SYSTEM REFRESH VIEW d.view")
        wait_until(
            lambda: writer.run_query(
                "SELECT 1 FROM system.view_refreshes WHERE status = 'Scheduled'"
                " AND (exception != '' OR last_success_time IS NOT NULL)"
            ),
            "the refresh has ended",
        )
    wait_for_recovery(writer)
    wait_for_rows(writer, "SELECT id FROM d.view", [[1]])
