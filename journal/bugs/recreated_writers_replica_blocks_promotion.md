# A re-created writer's stale replica prevents a promotion

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** `db2` is promoted from the stopped `db1`, and merges a part. It is dropped and created again, and relinks
  the merge's input from `db1`. `promote --from db2` fails with `conflict`, and the recommended relink would duplicate
  rows. Release 91f9ec8 promotes.
- **Cause:** `remove_obsolete_refs()` does not read the writer's earlier namespaces, so the merge looks like the new
  writer's own drop of a replica.
- **Fix:** None. Drop the part on `db2`, as the error also recommends. An attempt ignored the refs that a retired log of that
  name had dropped, and was undone: it lost a part whose replica that namespace had dropped as a mere follower.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_promotion_with_third_members.py::test_promotion_ignores_a_part_that_the_writer_merged_before_its_recreation`,
  `tests/system/regressions/test_promotion_with_third_members.py::test_promotion_keeps_a_part_whose_replica_the_writers_predecessor_dropped`
