# A re-created writer's stale replica prevents a promotion once its earlier log is collected

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** `db2` is promoted from the stopped `db1`, and merges a part. It is dropped and created again, and relinks
  the merge's input from `db1`. `promote --from db2` fails with `conflict`, and the recommended relink would duplicate
  rows. Release 91f9ec8 promotes.
- **Cause:** `remove_obsolete_refs()` did not read the writer's earlier namespaces, so the merge looked like the new
  writer's own drop of a replica.
- **Fix:** Partial. It reads their retired logs.
- **Still open:** Once the collector has freed that log, nothing records which member made the drop. Drop the part on
  `db2`, as the error also recommends.
- **Cost:** One load of each such log before a refusal. Not timed.
- **Test:**
  `tests/system/regressions/test_promotion_with_third_members.py::test_promotion_ignores_a_part_that_the_writer_merged_before_its_recreation`
