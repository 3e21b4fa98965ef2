# A materialized view with UNION fails after a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** Every INSERT into its source, and every refresh, failed until ClickHouse restarted.
- **Cause:** `ATTACH TABLE name` does not normalize set operations.
- **Fix:** Before the source accepts inserts, `ALTER TABLE ... MODIFY QUERY` sets the same query. If ClickHouse refuses
  that, the member logs a warning and continues.
- **Cost:** One ALTER for each such view. The first refresh can precede it, and fail. Not measured.
- **Test:** `tests/system/regressions/test_promoted_views.py::test_views_with_union_run_after_promotion`
