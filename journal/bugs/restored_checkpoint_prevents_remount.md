# A running member never mounts a restored head that has all its transactions and an earlier checkpoint

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the prepare write, backups and repairs.
- **Symptom:** An idle member's head was replaced by its version from before the last checkpoint. The member still answered
  `not_mounted` after 100 s, and logged "the state no longer continues". `repair` and `fsck` found no problem.
- **Cause:** The log replays, so `reconcile_with_head` calls `adopt_checkpoint` instead of loading the whole state. That refuses
  a checkpoint that precedes the one in memory, in every attempt.
- **Fix:** It loads the whole state if the checkpoint in memory is later than the head's.
- **Cost:** One load of the namespace in that case.
- **Test:** `tests/system/regressions/maintenance/test_restored_history.py::test_member_remounts_a_restored_head_with_an_earlier_checkpoint`
