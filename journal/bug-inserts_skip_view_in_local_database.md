# A local database accepts a materialized view on a followed table, which then gets no rows

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A local database accepts a materialized view on a followed table, which then gets no rows.
- **Cause:** Its `CREATE` makes no call to the mount. The agent only reports `clickhouse_view_skipped`.
- **Fix:** The member cannot refuse the statement: it succeeded while the member was stopped with `SIGSTOP`, so it waits
  for no call to the mount. ClickHouse has no setting that forbids views on one table. Detaching the view afterwards
  would not recover its rows, and inserts would still skip it after a promotion.
  `max_materialized_views_count_for_table` does refuse a view in a local database, but is one limit for all tables: each
  followed table would need that many guard views, and own tables could have no more.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_skipped_materialized_views.py::test_local_database_refuses_a_view_on_a_followed_table`
