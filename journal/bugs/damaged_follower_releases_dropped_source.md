# A stopped follower's damaged head lets the collector delete the parts of its dropped source

Severity: lost data. Status: fixed.

- **Found by:** a lead of an independent, model-run test of the operator's tools.
- **Symptom:** After some rounds the head's intact version was put back. The follower answered `not_found` for a part that it had yet to apply.
- **Cause:** A damaged head has no cursors, so `MemberHead::is_behind` was false.
- **Fix:** A damaged head counts as behind every source that has a transaction. A `repair` that cannot recover the head's transactions still
  reports them as lost. [A later fix](repair_skips_dropped_origin.md) restores the replicas of a dropped origin.
- **Cost:** While any head is damaged, the collector retains the parts of the members that are dropped.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`
