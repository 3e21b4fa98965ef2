# After a failover, a materialized view joins a stale table

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's promotion.
- **Symptom:** An acknowledged INSERT produced no row in the view's target.
- **Cause:** The source accepted inserts while the joined table was still the follower's.
- **Fix:** A view, and so its source, waits for the tables that its definition names.
- **Cost:** A slow query of a joined table delays the source. Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promoted_views.py::test_view_joins_current_table`
