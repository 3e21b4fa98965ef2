# `snapshot restore` refuses a table whose name and UUID a dropped writer has also used

Severity: other. Status: open.

- **Found by:** an independent, model-run test of [the fix for live writers](equal_uuids_mix_tables.md).
- **Symptom:** The error advises a promotion from the dropped writer, which is refused too. Release 91f9ec8 restores the
  table, but mixes the rows.
- **Cause:** `check_dropped_writers()`, of [an earlier fix](restore_of_dropped_writers_table_omits_rows.md), counts
  superseded parts.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_equal_table_uuids.py::test_restore_ignores_the_superseded_parts_of_a_dropped_writer`
