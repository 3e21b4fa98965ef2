# A retried restore reports no changes, although it has dropped parts

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The reply to a restore is lost, and the client retries by itself. The result lists no table, which the command line prints as "no table changes".
- **Cause:** `restore_snapshot` clears the changes of a repeated idempotency key, and the result does not say that it is a repetition.
- **Fix:** A repetition reads the changes of the committed transaction from the log. If the log shows none, as
  after its truncation or a restore in steps, the result has `has_unknown_changes`, and the command line says
  so.
- **Cost:** A repetition reads the log since that transaction.
- **Test:**
  `tests/system/regressions/maintenance/test_restore_retries.py::test_retried_restore_reports_the_dropped_part`
