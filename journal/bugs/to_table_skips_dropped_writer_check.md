# A restore of a dropped writer's ClickHouse table with its own name as `--to-table` adds parts whose rows are absent until a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Without `--to-table`, the restore fails with `conflict` and names the promotion. With it, the restore reports the added parts, and
  ClickHouse omits their rows. Release 91f9ec8 omits them without the flag too.
- **Cause:** `RestoreStep::copy_tables` returns after `build_renamed_table`, before the `check_dropped_writers` of
  [an earlier fix](restore_of_dropped_writers_table_omits_rows.md).
- **Fix:** `build_renamed_table` calls `check_dropped_writers` too.
- **Cost:** That restore needs a promotion first, as it does without the flag.
- **Test:**
  `tests/system/regressions/test_restore_to_dropped_writers_table.py::test_to_table_of_a_dropped_writer_requires_a_promotion`
