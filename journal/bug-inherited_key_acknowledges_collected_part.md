# An inherited idempotency key acknowledges an insert that was collected with its dropped writer

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** A writer is dropped and collected, and a member that did not follow it is promoted. The retry of an
  insert succeeded, and the table stayed empty.
- **Cause:** The new writer inherited [all saved keys](bug-keys_lost_with_dropped_writer.md), also those of transactions
  that it had never applied.
- **Fix:** `member drop` saves each table's last version beside the keys, and the tables of each transaction with a key in the
  newest 8 MiB of the retained log. The new writer omits the keys of versions that it has not seen. A first fix compared only
  the last sequence, and an independent, model-run review showed that it missed a table that the follow rule omitted.
- **Cost:** `member drop` reads that log once more; not timed. The tables of an older key, or of one that the dropped member had
  inherited, are unknown. If the new writer lacks a table that it can have written, the key is omitted, and a retry is applied again.
- **Test:**
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_part_was_collected_with_its_writer`,
  `tests/system/regressions/test_inherited_keys.py::test_retry_is_applied_if_the_collected_part_was_in_an_unfollowed_table`,
  `tests/system/regressions/test_inherited_keys.py::test_twice_inherited_key_counts_only_with_its_parts`
