# A backup during a writer's restart has a follower ahead of its source

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** In the copy, the follower answered 503 for the tables until `repair`.
- **Cause:** Cursors were compared only with sources that were running when their head was read.
- **Fix:** A source that has advanced in the next read counts too. The first attempt compared only the cursors
  in the head, which in a released head omit its last batch; the check now also reads the follower's new
  transactions.
- **Cost:** See [the moved part](backup_loses_moved_part.md).
- **Test:**
  `tests/system/regressions/maintenance/test_backup_consistency.py::test_follower_is_not_ahead_of_a_source_that_starts_meanwhile`
