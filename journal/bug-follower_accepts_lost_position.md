# A follower's `min_position` can accept the position of a write that a restore has lost

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** A follower lists a table without the part of its `min_position`: after the repair of a restored head,
  and on a restored backup once the origin is dropped.
- **Cause:** The [earlier fix](bug-min_position_accepts_write_lost_by_backup.md) checks all gaps only on the origin. A follower's
  `load_backup_gaps` runs only in a restored pool, and finds no gap of a dropped member.
- **Fix:** Partial: a follower now refuses the position on a backup of a restored backup too. The other cases need the
  source's gaps in the follower's own summary, which was not attempted.
- **Test:** `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_position_that_an_earlier_restore_has_lost`
