# An insert of a dropped member's yielded content succeeds, and makes the part conflicted

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A promoted member shows new content of a part, and also has a dropped member's old one. An insert of the old content gets 200
  instead of 409, and reads of the part then get 409. Release 91f9ec8 has the bug too.
- **Cause:** `TransactionBuilder::insert_ref` compares the content with every ref of the name.
- **Fix:** An insert, rename or relink onto a name with several contents must match one that `select_live_refs` returns.
- **Cost:** None.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_scheduled_snapshot_keeps_both_contents_after_a_drop`
