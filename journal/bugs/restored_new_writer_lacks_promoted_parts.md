# After the repair of a head from before a promotion, the new writer lacks the old writer's parts

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** A promoted member that did not follow the old writer gets an earlier head back. `repair` succeeds, and the member then
  lists only its later parts, while the other members also list the promoted ones.
- **Cause:** The catalog records the move as complete, so nothing copies the old writer's state again.
- **Fix:** `repair` fails before any effect until the member has regained those versions, by following a member that has them.
  Repeating the move would not bring back the inputs of a lost merge.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_with_dropped_source.py::test_restored_new_writer_regains_the_parts_that_it_has_taken_over`
