# A follower mixes the rows of a re-created writer's table with those of its dropped predecessor, if both have one name and UUID

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of [the fix for live writers](equal_uuids_mix_tables.md).
- **Symptom:** The writer reads its own row, and its follower both. Two restores to one `--to-table` also give equal
  UUIDs. Release 91f9ec8 has the bug too.
- **Cause:** `CurrentDefinitions::update_table()` tells origins apart by their writer's name, which both members have.
- **Fix:** [`member drop`](../member-drop.md) moves or discards the member's tables, so no table has the parts of a dropped writer beside those of another.
  The upgrade moves such parts to a snapshot. `CurrentDefinitions` is deleted.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_table_of_a_discarded_name_and_uuid_has_only_its_own_rows`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_superseded_parts_affect_no_select_or_restore`
