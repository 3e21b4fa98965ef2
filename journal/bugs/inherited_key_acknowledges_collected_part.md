# An inherited idempotency key acknowledges an insert that was collected with its dropped writer, if the new writer never had that table

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A writer is dropped and collected, and a member that did not follow it is promoted. The retry of an
  insert succeeded, and the table stayed empty.
- **Cause:** The new writer inherited [all saved keys](keys_lost_with_dropped_writer.md), also those of transactions
  that it had never applied.
- **Fix:** [`member drop`](../member-drop.md) is refused while the member writes a nonempty table. Keys are inherited only in a promotion from a log,
  together with the parts. The saved keys, and the partial fix that selected among them, are deleted.
  An upgraded pool still had such keys, and a record names neither its table nor its first writer. Deleting them would repeat inserts that have been merged,
  so the upgrade makes a retry with any inherited key of an affected member fail with 409.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_writer_keeps_the_part_of_an_idempotency_key_until_a_promotion`,
  `tests/system/regressions/replication/test_inherited_keys.py::test_twice_inherited_key_counts_only_with_its_parts`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_new_writer_inherits_no_key_of_a_dropped_writer`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_retry_fails_if_its_key_was_inherited_from_a_dropped_writer`
