# An inherited idempotency key acknowledges an insert that was collected with its dropped writer, if the new writer followed only its other tables

Severity: lost data. Status: open.

- **Found by:** a model-run review of the code.
- **Symptom:** A writer is dropped and collected, and a member that did not follow it is promoted. The retry of an
  insert succeeded, and the table stayed empty.
- **Cause:** The new writer inherited [all saved keys](bug-keys_lost_with_dropped_writer.md), also those of transactions
  that it had never applied.
- **Fix:** Partial. It omits a dropped member's keys from after the last sequence that it has seen of that member, up to that
  member's last insert.
- **Still open:** A key does not name its table, so the fix misses a table that the new writer's rule omitted. An
  independent, model-run review reproduced that. A key that the dropped member had inherited itself is not covered either.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_part_was_collected_with_its_writer`,
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_collected_part_was_in_an_unfollowed_table`
