# An inherited idempotency key acknowledges an insert whose part was collected with its dropped writer

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A writer is dropped and collected, and a member that did not follow it is promoted. The retry of an
  insert succeeded, and the table stayed empty.
- **Cause:** The new writer inherited [all saved keys](bug-keys_lost_with_dropped_writer.md), also those of transactions
  that it had never applied.
- **Fix:** It omits a dropped member's keys from after the last sequence that it has seen of that member, up to that
  member's last insert.
- **Cost:** None. A key does not name its table, so this does not cover a table that the new writer's rule for that
  member omitted, or a key that the dropped member had inherited itself.
- **Test:**
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_part_was_collected_with_its_writer`
