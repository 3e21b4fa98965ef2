# A restore of a dropped writer's ClickHouse table with its own name as `--to-table` adds parts whose rows are absent until a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Without `--to-table`, the restore fails with `conflict` and names the promotion. With it, the restore reports the added parts, and
  ClickHouse omits their rows. Release 91f9ec8 omits them without the flag too.
- **Cause:** `RestoreStep::copy_tables` returns after `build_renamed_table`, before the `check_dropped_writers` of
  [an earlier fix](restore_of_dropped_writers_table_omits_rows.md).
- **Fix:** `build_renamed_table` calls `check_dropped_writers` too.
- **Cost:** That restore needs a promotion first, as it does without the flag.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_new_writer_writes_and_restores_the_clickhouse_table`
