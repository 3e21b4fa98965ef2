# After the repair of a damaged log, `min_position` accepts a lost write if a follower of other tables had passed it

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** A stopped writer's log objects are lost, with an insert into a table that nobody follows. `repair` reports the lost range.
  A read with that insert's position then gets 200 without the part. The released programs do the same.
- **Cause:** [The gap](position_of_repaired_log_is_accepted.md) starts at the furthest follower's sequence, whichever tables that follows.
- **Fix:** The repair also records *partial* gaps, which refuse positions but make no follower diverge. They cover the lost transactions, and a
  checkpoint with lost refs, after the cursor of the furthest follower of all tables; and a checkpoint whose summary, with its gaps, is lost.
- **Cost:** The position of a write in such a range is refused even if the repair has recovered it.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_with_dropped_source.py::test_follower_of_another_table_refuses_a_position_that_a_repaired_log_has_lost`,
  `RepairTest.LostLogObjectsWithoutAFollowerAreNamedAndTheRestIsKept`
