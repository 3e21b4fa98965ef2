# A retried restore reports no changes, although it has dropped parts

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The reply to a restore is lost, and the client retries by itself. The result lists no table, which the command line prints as "no table changes".
- **Cause:** `restore_snapshot` clears the changes of a repeated idempotency key, and the result does not say that it is a repetition.
- **Fix:** not attempted. Report the committed transaction's changes, or mark the result as repeated.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_restore_retries.py::test_retried_restore_reports_the_dropped_part`
