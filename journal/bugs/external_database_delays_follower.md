# An unresponsive external database delays a follower's tables by seconds

Severity: other. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An unresponsive external database delays a follower's tables by seconds.
- **Cause:** `SYSTEM RESTART DISK` presumably lists every database's tables.
- **Fix:** None. With `show_remote_databases_in_system_tables = 0` in the profile, the statement still made three
  connections, and took 6 s.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_refresh_does_not_connect_to_an_external_database`
