# An automatic failover breaks a restored materialized view with an inner table, if the new writer dropped it less than 8 minutes before

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A writer drops a view with an inner table, without `SYNC`. Its successor restores both. After a failback
  within `database_atomic_delay_before_drop_table_sec`, each `INSERT` into the source and each query of the view fails
  with `UNKNOWN_TABLE`, after a restart too.
- **Cause:** The pending drop occupies the inner table's UUID, so `DiskLayout::resolve_uuid()` derives another, and the
  view still names the original. Only a restore has `check_dropped_views()`.
- **Fix:** `promote` fails with `conflict`, without effect, until the drop has ended, as a restore does. An automatic
  failover leaves the view, its inner table and its source with their writer.
- **Cost:** After such a failover, those tables need a `promote` once the drop has ended.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_after_promotion.py::test_restored_view_has_its_inner_table_after_the_failback`,
  `tests/system/regressions/clickhouse_restore/test_restore_after_promotion.py::test_failover_does_not_break_a_restored_view`
