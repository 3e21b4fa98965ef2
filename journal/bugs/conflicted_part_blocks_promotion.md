# A member that has dropped its replica of a conflicted part cannot be promoted while the writer is down

Severity: other. Status: fixed.

- **Found by:** the simulator (`write_refused` with `is_conflicted=true`).
- **Symptom:** A spare drops its replica of a part, and the writer has a second content under that name. `promote` fails with
  `conflict` and recommends a relink, which is a `conflict` too. Nothing is lost, and a member that has not dropped the
  replica can be promoted.
- **Cause:** The refusal of [a promotion that would replay drops](promotion_replays_old_replica_drops.md) has two remedies. A
  relink cannot select an origin, and a drop needs a holder that is live and may change the table.
- **Fix:** Only a part's writer drops or replaces it, so a promotion needs no search for dropped replicas, and that search is deleted.
  The upgrade makes a table with a dropped replica read-only until its writer is selected.
- **Test:**
  `tests/system/regressions/replication/test_promotion_scope.py::test_spare_is_promoted_after_it_tried_to_drop_a_conflicted_part`,
  `tests/system/test_upgrade.py::test_table_with_a_dropped_replica_is_read_only_until_its_writer_is_selected`
