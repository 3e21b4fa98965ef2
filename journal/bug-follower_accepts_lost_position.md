# A follower's `min_position` accepts a write that a restore has lost, if no follower had applied it, or in a backup after its origin's drop

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** A follower lists a table without the part of its `min_position`: after the repair of a restored head,
  and on a restored backup once the origin is dropped.
- **Cause:** The [earlier fix](bug-min_position_accepts_write_lost_by_backup.md) checks all gaps only on the origin. A follower's
  `load_backup_gaps` runs only in a restored pool, and finds no gap of a dropped member.
- **Fix:** Partial. A follower loads the origin's gaps if the pool's state records any restore of it: a backup, or a diverged
  head. `member drop` saves the gaps beside the member's idempotency keys, where followers read them.
- **Still open:** A restored head whose lost transactions no follower had applied, and a backup that is taken after the
  drop. An independent, model-run review reproduced both. A member that an earlier release has dropped is not covered either.
- **Cost:** One more read per such origin and process; not timed.
- **Test:**
  `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_position_that_an_earlier_restore_has_lost`,
  `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_position_that_a_repaired_head_has_lost`,
  `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_lost_position_that_no_follower_had_applied`,
  `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_lost_position_in_a_backup_after_the_origins_drop`
