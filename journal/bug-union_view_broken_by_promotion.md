# A materialized view with UNION failed after a promotion, until ClickHouse restarted

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Every INSERT into its source, and every refresh, failed with "UNION_DEFAULT must be normalized".
- **Cause:** `ATTACH TABLE name` does not normalize set operations.
- **Fix:** Before the source accepts inserts, `ALTER TABLE ... MODIFY QUERY` sets the same query. That fails if the new
  writer had no replica of the source yet, so it is repeated after the source is attached, before the promotion ends. If
  ClickHouse still refuses it, the member logs a warning.
- **Cost:** One or two ALTERs for each such view. An INSERT between them fails. Not measured.
- **Test:** `tests/system/regressions/test_promoted_views.py::test_views_with_union_run_after_promotion`
