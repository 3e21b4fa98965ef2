"""The agent does not repeat a refresh that a user has killed."""

import time

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables
from harness import wait_until

# The agent lists the failed refreshes every 3 s.
OBSERVATION_SECONDS = 10


def test_killed_refresh_waits_for_its_next_period(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "target")
    run_statements(
        writer,
        "CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR SETTINGS refresh_retries = 0"
        " TO d.target AS SELECT number + sleepEachRow(1) AS id FROM numbers(3600)"
        " SETTINGS max_block_size = 1",
    )
    statement = "KILL QUERY WHERE startsWith(query, 'INSERT INTO d.') SYNC"
    wait_until(lambda: writer.run_query(statement), "the refresh is killed")
    wait_for_rows(writer, "SELECT exception != '' FROM system.view_refreshes", [[1]])
    time.sleep(OBSERVATION_SECONDS)
    assert writer.fetch_value("SELECT status FROM system.view_refreshes") == "Scheduled"
