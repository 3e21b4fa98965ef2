# A re-created writer's stale replica prevents a promotion

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** `db2` is promoted from the stopped `db1`, and merges a part. It is dropped and created again, and relinks
  the merge's input from `db1`. `promote --from db2` fails with `conflict`, and the recommended relink would duplicate
  rows. Release 91f9ec8 promotes.
- **Cause:** `remove_obsolete_refs()` does not read the writer's earlier namespaces, so the merge looks like the new
  writer's own drop of a replica.
- **Fix:** Only a part's writer drops or replaces it, so a promotion needs no search for dropped replicas, and that search is deleted.
  The upgrade makes a table with a dropped replica read-only until its writer is selected.
- **Test:**
  `tests/system/regressions/replication/test_promotion_with_third_members.py::test_promotion_ignores_a_part_that_the_writer_merged_before_its_recreation`,
  `tests/system/test_upgrade.py::test_table_with_a_dropped_replica_is_read_only_until_its_writer_is_selected`
