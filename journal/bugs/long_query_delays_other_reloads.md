# After an outage, one long query keeps every table in doubt read-only until it ends

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet under faults.
- **Symptom:** A table that the query did not read refused inserts for 58 s after the outage.
- **Cause:** All tables in doubt were reloaded as one batch, under the lock of restores. The batch resumed only when ClickHouse had
  unloaded each of them, which waits for the table's queries.
- **Fix:** Each table has [its own state](../table-states.md), and resumes as soon as it and the tables of its views are unloaded. The agent
  cancels a query that has delayed the reload of its own table for 10 s, and the health names it.
- **Cost:** Such a query fails with `QUERY_WAS_CANCELLED`.
- **Test:** `tests/system/regressions/clickhouse_agent/test_reload_beside_long_query.py::test_table_in_doubt_becomes_writable_beside_long_queries`
