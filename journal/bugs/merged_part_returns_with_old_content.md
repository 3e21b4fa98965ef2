# On a follower, a part that a re-created member drops returns with its predecessor's content

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** The re-created member reused a part name, and merged the part. The follower then listed the predecessor's
  part again.
- **Cause:** The predecessor's ref is only hidden, and a replicated drop removes only the version that it names.
- **Fix:** A replicated drop also removes the refs of that name from earlier namespaces of the same member
  (`drop_predecessor_refs`).
- **Cost:** A follower that never had the newer ref, because it compared whole states, keeps the predecessor's part like
  its other parts. Not measured.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_scheduled_snapshot_keeps_both_contents_after_a_drop`
