# A follower acknowledges `DROP TABLE ... PARALLEL WITH` of followed tables

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** The statement succeeds on a follower, and the tables return within seconds. A plain `DROP TABLE` is
  refused.
- **Cause:** `WriterChecks::check_drop` refuses only if `fetch_is_table_drop` finds a `DROP TABLE` for the calling
  thread, which it does not for this statement.
- **Fix:** The lookup accepts several entries for the thread, and a `DROP` after `PARALLEL WITH`.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_follower_refusals.py::test_follower_refuses_to_drop_a_followed_table`
