# The schema agent drops the database `default`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** The schema agent drops the database `default`.
- **Cause:** It has the UUID prefix of the agent's databases.
- **Fix:** The agent never drops it.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_agent_keeps_the_default_database`
