# A mutation stays postponed for over 30 s after a long outage

Severity: hang. Status: open.

- **Found by:** an independent, model-run test of the recorded faults.
- **Symptom:** Attempts of a mutation were 5, 8, 18 and 35 s apart, so its row remained 30 s after the outage.
- **Cause:** A long statement other than SELECT or INSERT lets the agent fail the reads of every mutation. ClickHouse
  doubles its backoff each time, and nothing resets that.
- **Fix:** None was kept. With `max_postpone_time_for_failed_mutations_ms = 16000` in the configuration's `merge_tree`
  element the test passed, in its one run. But that changes local tables too, which the manual excludes, and fails
  `test_configuration_changes_no_local_table`.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/test_mutation_backoff.py::test_mutation_continues_within_the_recovery_time`
