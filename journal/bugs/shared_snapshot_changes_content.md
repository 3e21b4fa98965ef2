# A scheduled snapshot that has a dropped member's yielded content can change after a later `member drop` or promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A dropped member's content of a part has yielded to a live member's when the snapshot is created. After that member is dropped too,
  the snapshot's part is conflicted. After a promotion from the first, it has the old content. Release 91f9ec8 reads it likewise, but refuses the restore.
- **Cause:** A snapshot that shares runs has every ref of a name, and `select_live_refs` selects among them by the membership at the time of the read.
- **Fix:** No content yields, so a read does not depend on the membership. [`member drop`](../member-drop.md) resolves a conflict only with
  `--discard-tables`, which is a transaction. The upgrade removes the yielded refs of stored snapshots.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_scheduled_snapshot_keeps_both_contents_after_a_drop`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_snapshots_keep_their_content_after_further_drops`
