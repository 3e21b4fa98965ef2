# A follower's `min_position` accepts a write that the repair of a damaged log has lost

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of replication and repairs.
- **Symptom:** A stopped writer's log objects are lost, and `repair` reports the lost transactions. Its follower then
  answers 200, without the part, to the position of a lost insert.
- **Cause:** `report_lost_transactions()` recorded only text, and no sequence gap.
- **Fix:** The repaired summary has a gap for each lost range, from the sequence of the furthest replica on. The pool's state
  records the repair, so that followers look for a gap inside one mount.
- **Cost:** One write of `pool/state`. An earlier position [still counted as replicated](position_of_lost_unfollowed_write_is_accepted.md).
- **Test:**
  `tests/system/regressions/maintenance/test_repair_with_dropped_source.py::test_follower_refuses_a_position_that_a_repaired_log_has_lost`
