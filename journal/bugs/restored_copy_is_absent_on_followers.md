# After a restore of a ClickHouse table that has parts of a dropped member's table, followers can lack the table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A re-created writer creates a table again, with fewer parts. After a restore of it with `--to-table`, followers report that
  several writers have the copy, and answer `UNKNOWN_TABLE`. Release 91f9ec8 refuses the manual snapshot instead.
  After alternating rollbacks to both tables, with inserts between them, [the writer lacked a restored part](alternating_rollbacks_lose_part.md).
  A plain rollback to such a snapshot has the same effect on followers.
- **Cause:** The snapshot has the former table's superseded parts, and the restore gives them the definition's origin.
  `CurrentDefinitions::is_superseded` exempts that origin, so followers count two UUIDs.
- **Fix:** [`member drop`](../member-drop.md) moves or discards the member's tables, so no table has the parts of a dropped writer beside those of another.
  The upgrade moves such parts to a snapshot. `CurrentDefinitions` is deleted.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_table_of_a_discarded_name_and_uuid_has_only_its_own_rows`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_superseded_parts_affect_no_select_or_restore`
