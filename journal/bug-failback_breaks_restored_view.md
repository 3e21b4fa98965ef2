# An automatic failover breaks a restored materialized view with an inner table, if the new writer dropped it less than 8 minutes before

Severity: other. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer drops a view with an inner table, without `SYNC`. Its successor restores both. After a failback
  within `database_atomic_delay_before_drop_table_sec`, each `INSERT` into the source and each query of the view fails
  with `UNKNOWN_TABLE`, after a restart too.
- **Cause:** The pending drop occupies the inner table's UUID, so `DiskLayout::resolve_uuid()` derives another, and the
  view still names the original. Only a restore has `check_dropped_views()`.
- **Fix:** Partial. `promote` fails with `conflict`, without effect, until the drop has ended, as a restore does. An
  automatic failover has no access to the mount's pending drops, and still breaks the view.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_restore_after_promotion.py::test_restored_view_has_its_inner_table_after_the_failback`,
  `tests/system/regressions/test_restore_after_promotion.py::test_failover_does_not_break_a_restored_view`
