# After the repair of a damaged log, `min_position` accepts a lost write if a follower of other tables had passed it

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** A stopped writer's log objects are lost, with an insert into a table that nobody follows. `repair` reports the lost range.
  A read with that insert's position then gets 200 without the part. The released programs do the same.
- **Cause:** [The gap](position_of_repaired_log_is_accepted.md) starts at the furthest follower's sequence, whichever tables that follows.
- **Fix:** None. An earlier gap would make that follower diverge, so it needs gaps per table, which the format lacks.
- **Test:**
  `tests/system/regressions/test_repair_with_dropped_source.py::test_follower_of_another_table_refuses_a_position_that_a_repaired_log_has_lost`
