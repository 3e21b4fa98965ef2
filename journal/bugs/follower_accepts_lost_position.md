# A follower's `min_position` accepts a write that a restore has lost, if its origin is damaged or was dropped by an earlier release

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** A follower lists a table without the part of its `min_position`: after the repair of a restored head,
  and on a restored backup once the origin is dropped.
- **Cause:** The [earlier fix](min_position_accepts_write_lost_by_backup.md) checks all gaps only on the origin. A follower's
  `load_backup_gaps` runs only in a restored pool, and finds no gap of a dropped member.
- **Fix:** A follower or relay loads the origin's gaps if the pool's state records a restore of it, or if a gap fits between the
  position and the sequences that it has seen. `member drop` saves the gaps beside the member's idempotency keys, and `backup`
  copies that object. A first fix lacked the second condition and the copy, as an independent, model-run review showed.
- **Unknown gaps:** They are unknown if 91f9ec8 has dropped the origin, or if its log is damaged. A position that may lie in one
  now gets `unproven`. That was once tried and undone, because valid positions from before a restart fail too. It is restored,
  since an error is better than a wrong answer. The test that expected such a position to succeed now expects the refusal, and
  that a recent position still succeeds.
- **Cost:** One read of a head and a summary for a position from before the origin's last start or last 1,000 transactions,
  unless an earlier read covers it; not timed. That read can fail transiently.
- **Test:**
  `tests/system/regressions/maintenance/test_restored_history.py::test_follower_refuses_a_position_that_an_earlier_restore_has_lost`,
  `tests/system/regressions/maintenance/test_restored_history.py::test_follower_refuses_a_position_that_a_repaired_head_has_lost`,
  `tests/system/regressions/maintenance/test_restored_history.py::test_follower_refuses_a_lost_position_that_no_follower_had_applied`,
  `tests/system/regressions/maintenance/test_restored_history.py::test_follower_refuses_a_lost_position_in_a_backup_after_the_origins_drop`,
  `tests/system/regressions/maintenance/test_restored_history.py::test_follower_refuses_a_lost_position_of_a_member_dropped_without_its_gaps`,
  `tests/system/regressions/maintenance/test_restored_history.py::test_follower_accepts_only_recent_positions_without_the_origins_gaps`
