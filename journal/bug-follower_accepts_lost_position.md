# A follower's `min_position` can accept the position of a write that a restore has lost

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** A follower lists a table without the part of its `min_position`: after the repair of a restored head, on a backup
  of a restored backup, and on a restored backup once the origin is dropped.
- **Cause:** The [earlier fix](bug-min_position_accepts_write_lost_by_backup.md) checks all gaps only on the origin. A follower's
  `find_backup_gap` knows only the gap after the newest backup, and none of a dropped member.
- **Test:** `tests/system/regressions/test_restored_history.py::test_follower_refuses_a_position_that_an_earlier_restore_has_lost`
