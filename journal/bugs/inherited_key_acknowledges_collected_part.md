# An inherited idempotency key acknowledges an insert that was collected with its dropped writer, if the new writer never had that table

Severity: lost data. Status: open.

- **Found by:** a model-run review of the code.
- **Symptom:** A writer is dropped and collected, and a member that did not follow it is promoted. The retry of an
  insert succeeded, and the table stayed empty.
- **Cause:** The new writer inherited [all saved keys](keys_lost_with_dropped_writer.md), also those of transactions
  that it had never applied.
- **Fix:** Partial. The new writer omits a dropped member's keys from after the last sequence that it has seen. `member drop`
  also saves the tables of each transaction with a key in the newest 8 MiB of the retained log, and the new writer omits
  the key if it has seen that transaction in none of them.
- **Still open:** A key does not name its table. That leaves a key from before that log, one that the dropped member had
  inherited itself, and one that the promotion of another table imported before the drop. Omitting every key that may belong
  to a missing table was tried and undone: the retry of an insert into a followed table then duplicated its rows.
- **Cost:** `member drop` reads that log once more; not timed.
- **Test:**
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_part_was_collected_with_its_writer`,
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_collected_part_was_in_an_unfollowed_table`,
  `tests/system/regressions/test_inherited_keys.py::test_twice_inherited_key_counts_only_with_its_parts`,
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_part_was_collected_between_two_promotions`,
  `tests/system/regressions/test_inherited_keys.py::test_key_of_a_followed_table_is_inherited_after_the_log_is_trimmed`
