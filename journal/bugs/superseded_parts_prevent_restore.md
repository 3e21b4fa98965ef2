# `snapshot restore` refuses a table whose name and UUID a dropped writer has also used

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of [the fix for live writers](equal_uuids_mix_tables.md).
- **Symptom:** The error advises a promotion from the dropped writer, which is refused too. Release 91f9ec8 restores the
  table, but mixes the rows.
- **Cause:** `check_dropped_writers()`, of [an earlier fix](restore_of_dropped_writers_table_omits_rows.md), counts
  superseded parts.
- **Fix:** [`member drop`](../member-drop.md) moves or discards the member's tables, so no table has the parts of a dropped writer beside those of another.
  The upgrade moves such parts to a snapshot. `check_dropped_writers()` is deleted.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_table_of_a_discarded_name_and_uuid_has_only_its_own_rows`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_superseded_parts_affect_no_select_or_restore`
