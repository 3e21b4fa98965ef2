# A partial promotion omits a view whose source is in a CTE

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** INSERTs on the new writer skipped the view.
- **Cause:** The parser recognized only `NAME AS (`.
- **Fix:** It also accepts a column list, `MATERIALIZED`, and a parenthesized first SELECT. A view whose source it
  cannot find is still admitted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_view_with_cte_moves_with_its_source`
