# A materialized view with UNION can fail after a promotion, until ClickHouse restarts

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Every INSERT into its source, and every refresh, failed with "UNION_DEFAULT must be normalized".
- **Cause:** `ATTACH TABLE name` does not normalize set operations.
- **Fix:** Partial. Before the source accepts inserts, `ALTER TABLE ... MODIFY QUERY` sets the same query. If ClickHouse
  refuses that, the member logs a warning and continues. An INSERT still failed in one of three runs.
  The new writer had no replica of the source yet, so the ALTER failed. It must be repeated after the source is attached.
- **Cost:** One ALTER for each such view. Not measured.
- **Test:** `tests/system/regressions/test_promoted_views.py::test_views_with_union_run_after_promotion`
