# Two overlapping promotions make a third member the writer without any part, if the first writer does not answer it

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** The store delays the commit of a handover from `db1` to `db2`, while `db3` is promoted from `db2`. Both
  commands succeeded, and `db3` was the writer of an empty table.
- **Cause:** `db3` accepted its handover before [any log had the first one](third_member_promoted_without_parts.md),
  which then sorted before it.
- **Fix:** A move is recorded in the catalog before the old writer releases the table. A promotion from its new writer takes the pending move over,
  and so waits for the first writer's state too.
- **Test:**
  `tests/system/regressions/replication/test_promotion_scope.py::test_writer_has_the_parts_after_two_overlapping_promotions`,
  `tests/system/regressions/replication/test_promotion_scope.py::test_writer_has_the_parts_after_a_paused_or_repeated_handover`
