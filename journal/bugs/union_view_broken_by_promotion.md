# A materialized view with UNION failed after a promotion, until ClickHouse restarted

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Every INSERT into its source, and every refresh, failed with "UNION_DEFAULT must be normalized".
- **Cause:** `ATTACH TABLE name` does not normalize set operations.
- **Fix:** The view's `ATTACH` includes its definition. A first fix used `ALTER TABLE ... MODIFY QUERY`, which
  [changed the view's columns](promotion_changes_view_columns.md).
- **Cost:** Several more statements for each such view. Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_views_with_union_run_after_promotion`
