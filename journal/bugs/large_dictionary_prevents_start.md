# A large followed dictionary in a TTL prevents ClickHouse's start

Severity: crash. Status: fixed.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** Every start on a new mount failed with "Dictionary not found".
- **Cause:** A definition above 2,880 bytes is not in its ref's attributes, so its placeholder is a view.
- **Fix:** At a start with placeholders, an own MergeTree table whose expressions read another object is masked by a
  placeholder too, with the tables that materialized views connect to it. The agent loads them after the followed
  tables. Refusing the `CREATE` would miss stored tables and later promotions. The mount does not see the definitions of
  a local database, so those tables are not covered.
- **Cost:** Queries of those tables fail with "not loaded yet" just after the start. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_failed_table_loads.py::test_server_starts_with_a_table_whose_load_needs_a_followed_one`
