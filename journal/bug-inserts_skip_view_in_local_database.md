# A local database accepts a materialized view on a followed table, which then gets no rows

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A local database accepts a materialized view on a followed table, which then gets no rows.
- **Cause:** Its `CREATE` makes no call to the mount. The agent only reports `clickhouse_view_skipped`.
- **Fix:** Not attempted. Detaching the view would not recover its rows, and inserts would still skip it after a promotion.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_skipped_materialized_views.py::test_local_database_refuses_a_view_on_a_followed_table`
