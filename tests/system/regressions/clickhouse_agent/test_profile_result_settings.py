"""The agent works with a default profile that changes the results of queries."""

import pytest

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables


@pytest.mark.parametrize("value", [0, 1])
def test_follower_attaches_tables_with_empty_results_for_empty_sets(fleet, value):
    [writer] = fleet.start_servers({"writer": []})
    follower = fleet.create_server("follower", follow=["writer"])
    setting = "empty_result_for_aggregation_by_empty_set"
    profiles = f"<profiles><default><{setting}>{value}</{setting}></default></profiles>"
    follower.write_configuration("profile", f"<clickhouse>{profiles}</clickhouse>", "users.d")
    follower.restart_with_member()
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(follower, "SELECT id FROM d.t", [[1]])
