# A promotion from a dropped member does not apply that member's log

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** The new writer permanently lacked the last transactions.
- **Cause:** Such a handover has sequence 0, which every cursor has reached.
- **Fix:** The acceptance waits for the end of that log, unless it is damaged.
- **Cost:** Not measured.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`
