# A restore returns a materialized view whose source another member writes, so inserts skip it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A view is dropped, and its source is promoted to another member. `snapshot restore` of the view
  succeeds. The target then lacks the rows of every acknowledged `INSERT`. A `CREATE` of that view is refused.
- **Cause:** `check_views()` in `restore_plan.cc` does not test the source's writer, as `WriterChecks::check_view_source()` does.
- **Fix:** The restore fails with `conflict`, without effect, if the member does not write the view's source.
- **Cost:** Such a snapshot must be restored table by table, or after a promotion of the source.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_after_promotion.py::test_restore_of_a_view_fails_or_inserts_reach_it`
