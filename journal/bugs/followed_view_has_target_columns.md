# On a follower, `SELECT *` from a materialized view with an unfollowed source returns the columns of its target

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** If the target has more columns than the view's query, the follower returns more columns than the writer.
  In the previous release both return the view's columns.
- **Cause:** `Definition::parse` replaces such a view with an `Alias` of its target, which has no column list.
- **Fix:** Only a view with an inner table becomes an `Alias`.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_view_columns.py::test_view_of_a_local_source_omits_the_other_columns_of_its_target`
