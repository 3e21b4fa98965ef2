# A stalled DELETE of a backup's own collector removes a blob after the next successful run

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A follower that is stopped in the pool runs on the copy and applies a drop, so the copy's collector deletes a blob that the pool still needs. The DELETE stalls, the follower stops, and `backup` succeeds. The DELETE then lands, and the copy has a ref to a missing blob until the next run. The emulator's `stall` of 15 s suffices.
- **Cause:** A delete is safe at any delay only because a dead key is never named again. An update names such keys again.
- **Fix:** While a copy can still be updated, its rounds free no blob and no log object (`is_updatable_backup`). The first change that makes `backup` refuse the copy ends that, and an erasure now counts as one. Refusing a copy with unfinished deletes would not suffice: a retry can finish a list while its first request is still in flight.
- **Cost:** A copy that is only read keeps its garbage until the next run. Each round of a restored pool reads summaries until it finds a change. A DELETE that an earlier release has sent is not covered.
- **Test:**
  `tests/system/regressions/maintenance/test_used_backups.py::test_updated_backup_survives_a_delete_of_its_collector`
