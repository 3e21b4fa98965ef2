# A failback disconnects a restored materialized view from its inner table, if its earlier drop is pending there

Severity: other. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer drops a view with an inner table, without `SYNC`. Its successor restores both. After a failback
  within `database_atomic_delay_before_drop_table_sec`, each `INSERT` into the source and each query of the view fails
  with `UNKNOWN_TABLE`, after a restart too.
- **Cause:** The pending drop occupies the inner table's UUID, so `DiskLayout::resolve_uuid()` derives another, and the
  view still names the original. Only a restore has `check_dropped_views()`.
- **Fix:** None yet.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_restore_after_promotion.py::test_restored_view_has_its_inner_table_after_the_failback`
