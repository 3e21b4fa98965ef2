# A restore returns a materialized view whose source another member writes, so inserts skip it

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A view is dropped, and its source is promoted to another member. `snapshot restore` of the view
  succeeds. The target then lacks the rows of every acknowledged `INSERT`. A `CREATE` of that view is refused.
- **Cause:** `check_views()` in `restore_plan.cc` does not test the source's writer, as `WriterChecks::check_view_source()` does.
- **Fix:** None yet.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_restore_after_promotion.py::test_restore_of_a_view_fails_or_inserts_reach_it`
