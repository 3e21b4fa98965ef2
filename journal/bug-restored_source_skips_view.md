# After a restore has undone the rename of a view's source, INSERTs skip the materialized view

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The source of a materialized view is renamed, and an earlier snapshot is restored. Acknowledged INSERTs into the restored source do not reach the view's target until ClickHouse restarts. After a `DROP` instead of the rename, they do.
- **Cause:** ClickHouse's `RENAME` moves the view's dependency to the new name in memory, and leaves its definition. The restore therefore takes the view for unchanged, and does not reload it.
- **Fix:** not attempted. Reload the views whose definitions name a restored table as their source.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_restore_after_rename.py::test_insert_into_a_restored_source_reaches_its_view`
