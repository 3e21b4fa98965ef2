# After a failback, deleting a replica on the spare deletes the writer's part

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** After a failback, the writer creates a table. The spare's follow rule is removed, and its replica is dropped. The part disappears on the writer and its readers, although no rule names the spare.
- **Cause:** `make_rule_filters` (src/replication/follow/source_selection.cc) derives a source from every handover, also one that a failback has reversed, so `writer` and its readers follow `spare` for `*` permanently. The failback's creation grant (handover_plan.cc) lets `spare` commit to every table that is created later, whoever creates it. Unlike `promotion_replays_old_replica_drops`, the drop comes after the handovers. Also suspected from the code: a merge, rename or restore on the spare.
- **Fix:** A commit fails with `conflict` if it removes a replica from a table that the member does not write, and whose
  writer follows it because of a handover (`check_replica_drops`). That covers drops, merges, overwrites and renames, in
  both directions. It applies only if the member follows that writer too: without that condition, simulator seeds 3297
  and 7905 left replicas that nothing could drop.
- **Cost:** After a failback, neither member can drop its replicas of the other's later tables. `snapshot restore
  --include-followed` still rolls the writer back, as it states.
- **Test:** `tests/system/regressions/replication/test_promotion_scope.py::test_replica_drop_on_the_spare_is_local_after_failback`
