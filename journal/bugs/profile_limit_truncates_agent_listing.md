# A `limit` in the default profile makes the agent reload and leak tables

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A `limit` in the default profile makes the agent reload and leak tables.
- **Cause:** The agent took truncated listings for complete.
- **Fix:** Every listing overrides the result limits and the query cache.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_databases.py::test_limit_of_the_profile_does_not_apply_to_the_agent`
