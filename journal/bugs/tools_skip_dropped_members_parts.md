# `fsck`, `repair` and `backup` miss the damage of a part that a dropped member's stopped follower has not applied

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With that part's blob deleted, `fsck --deep` finds no problem, `repair` has nothing to repair, and `backup` exits with 0. Only `gc` fails.
- **Cause:** Only a round calls `retain_dropped_sources`. `scan_reachability` skips a retired head, and the backup's index counts no ref
  for its blobs, so `ObjectCopier::copy_blob` ignores their loss.
- **Fix:** All three use `is_retained_source`. `repair` rebuilds such a blob if a cache has it. It cannot change a retired namespace, so it
  otherwise fails with `conflict` until the follower has started or is dropped.
- **Cost:** `fsck` and `repair` read every head again for each dropped member that is still registered. `du` still shows those bytes as unreferenced.
- **Test:** `tests/system/regressions/maintenance/test_parts_of_dropped_members.py::test_tools_report_a_lost_blob_that_a_stopped_follower_needs`
