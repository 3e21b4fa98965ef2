# After REPLACE PARTITION and a restart, reload or promotion, a retried INSERT is stored twice

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** With a deduplication window, the retry of an `INSERT` from before two `REPLACE PARTITION` statements adds
  its rows again. A local disk discards it. One replacement can suffice if the reload follows at once.
- **Cause:** `StatementModel::observe_part_removal` writes no tombstone for an obsolete part, and a load removes such
  parts without one. `LostBlocks::cancel_lost_blocks` then takes their blocks for ones that `repair` has dropped. That
  came with the fix of [reinsert_after_repair_is_discarded](reinsert_after_repair_is_discarded.md).
- **Fix:** The transaction of `REPLACE PARTITION` adds a tombstone for each part that it drops.
- **Cost:** One ref for each replaced part of a table with a deduplication window, until its records have left the log.
- **Test:** `tests/system/regressions/clickhouse_disk/test_deduplication_after_replace.py::test_retry_is_deduplicated_after_two_replacements_and_a_restart`
