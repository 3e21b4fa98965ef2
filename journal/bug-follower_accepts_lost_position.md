# A follower's `min_position` can accept the position of a write that a restore has lost

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** A follower lists a table without the part of its `min_position`: after the repair of a restored head,
  and on a restored backup once the origin is dropped.
- **Cause:** The [earlier fix](bug-min_position_accepts_write_lost_by_backup.md) checks all gaps only on the origin. A follower's
  `load_backup_gaps` runs only in a restored pool, and finds no gap of a dropped member.
- **Fix:** A follower loads the origin's gaps if the pool's state records any restore of it: a backup, or a diverged
  head. `member drop` saves the gaps beside the member's idempotency keys, where followers read them.
- **Cost:** One more read per such origin and process; not timed. Not covered: a restored head whose lost transactions
  no follower had applied, a member that an earlier release has dropped, and a backup that is taken after the drop.
- **Test:**
  `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_position_that_an_earlier_restore_has_lost`,
  `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_position_that_a_repaired_head_has_lost`
