# `min_position` accepts a lost write after 32 further mounts of its member

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A restored head lacks a write. After 32 restarts, the member and its followers answer a read with that write's position without it.
- **Cause:** A summary keeps 32 gaps, and a position before them counted as part of the history.
- **Fix:** If a summary has 32 gaps, a position before the oldest is `unproven`, unless the table's version vector or a follower's cursor is less
  than 1,000 sequences after it, and so in the same mount. That needs no stored field, so it covers the gaps that earlier releases have evicted.
- **Cost:** Such a position is refused even if its member was never restored.
- **Test:** `HistoryTest.LostPositionIsRefusedAfterManyMounts`. Since a summary [keeps 10,000 gaps](stopped_follower_misses_restored_head.md), it no longer reaches an eviction.
