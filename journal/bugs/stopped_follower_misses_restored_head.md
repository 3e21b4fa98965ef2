# A follower that is stopped through 32 mounts of its source misses a restored head

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** An operator restores a writer's head while a follower is stopped. After 32 restarts of the writer, the follower starts, reports no
  divergence, and differs from its source.
- **Cause:** A summary kept the gaps of 32 mounts.
- **Fix:** It keeps 10,000. Beyond that, the follower refuses the source, without publishing a divergence, until it is dropped and started again.
  A gap that format version 2 has evicted cannot be detected.
- **Other options:** Without a limit, a week of restarts would add megabytes to every later checkpoint. Taking every cursor before the oldest gap for a
  divergence would let a reader that returns late stop the pool. A writer that checks its followers' cursors would still evict the gap before the repair.
- **Cost:** About 20 bytes of the summary for each mount.
- **Test:** `HistoryTest.StoppedFollowerNoticesARestoredHeadAfterManyMounts`, `HistoryTest.FollowerRefusesASourceThatHasEvictedTheGapsAtItsCursor`
