# An index or key that reads a followed table prevents every later start of ClickHouse

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** With `joinGet` of a followed table in an index, or `IN` in a TTL, every start on a new mount failed.
- **Cause:** ClickHouse analyzes TTL, key and index expressions when it loads a table. A followed table is a failing
  view then, which only a running ClickHouse can replace.
- **Fix:** At a start with placeholders, an own MergeTree table whose expressions read another object is masked by a
  placeholder too, with the tables that materialized views connect to it. The agent loads them after the followed
  tables. Refusing the `CREATE` would miss stored tables and later promotions. The mount does not see the definitions of
  a local database, so those tables are not covered.
- **Cost:** Queries of those tables fail with "not loaded yet" just after the start. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_server_starts_with_a_table_whose_load_needs_a_followed_one`
