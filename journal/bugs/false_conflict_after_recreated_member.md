# A promotion makes a re-created member's parts falsely conflicted

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The status reported `name_conflicts`, and a snapshot was refused.
- **Cause:** Two namespaces of one name were ordered by their refs' sequences, which the status did not have.
- **Fix:** They are ordered by the table's version vector.
- **Cost:** none expected; not measured.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_scheduled_snapshot_keeps_both_contents_after_a_drop`
