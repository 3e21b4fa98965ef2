# The repair of a stopped follower's head loses the parts of its dropped source

Severity: lost data. Status: fixed.

- **Found by:** the fix of [a related bug](bug-damaged_follower_releases_dropped_source.md). An independent, model-run test reproduced it.
- **Symptom:** A writer is dropped while its follower is stopped and behind, and the follower's head is then damaged. After `repair` the
  follower's table is empty, although the writer's log and blobs are intact. The repair reports only the loss of the follower's transactions.
  If the writer is only stopped, the follower regains every part. Release 91f9ec8 has the bug too.
- **Cause:** `read_replicas` in `replica_promotion.cc` skips a retired member. The rebuilt head has no cursor, and a follow rule imports
  nothing from a dropped source.
- **Fix:** The rebuilt head gets a cursor for each dropped member that the collector still retains (`cursor_recovery.cc`), and `member drop`
  adds one to a rebuilt head that nobody has mounted. After a loss, the follow rules of the next start apply to it. The cursor has the
  newest known version of that source, so a diverged source removes no replica, and one that is marked as diverged gets none.
  A repair without a loss keeps the recorded cursors.
  Copying the refs in the repair was rejected, because the lost head may have had the only copy of the follow rules.
- **Cost:** Until that start, the collector retains those dropped members, followed or not. A rule that is newer than the drop then imports
  their parts too. A lost rule of `follow add` must be given as `--follow` at that start, which the report says if the source is already dropped.
  A `member drop` that runs between the repair's last read of the heads and its write gives no cursor.
- **Test:** `tests/system/regressions/test_repair_with_dropped_source.py::test_repaired_follower_regains_the_parts_of_its_source`
