# A former writer that has replicated a third member's drop cannot be promoted while the writer is down

Severity: other. Status: fixed.

- **Found by:** the simulator.
- **Symptom:** A member has handed a table over, and follows a third member that drops its replica of a part. `promote`
  fails with `conflict` and recommends a relink, which is a `conflict` too. Nothing is lost, and another member can be
  promoted. The released programs promoted it, and lost the part.
- **Cause:** The refusal of [a promotion that would replay drops](promotion_replays_old_replica_drops.md) needs a
  write as its remedy, and an old writer never writes a table that it has handed over.
- **Fix:** Only a part's writer drops or replaces it, so a promotion needs no search for dropped replicas, and that search is deleted.
  The upgrade makes a table with a dropped replica read-only until its writer is selected.
- **Test:**
  `tests/system/regressions/replication/test_promotion_scope.py::test_former_writer_is_promoted_after_its_relay_tried_to_drop_a_replica`,
  `tests/system/test_upgrade.py::test_table_with_a_dropped_replica_is_read_only_until_its_writer_is_selected`
