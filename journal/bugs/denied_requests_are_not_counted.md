# The metrics do not count requests that the store answers with 403

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the recorded bugs.
- **Symptom:** `blobpool_store_failed_requests_total` stays unchanged.
- **Cause:** `RequestDispatcher::record_attempt` counts only transient errors.
- **Fix:** It counts `access_denied` too.
- **Cost:** None.
- **Test:** `tests/system/regressions/server/test_store_failure_reports.py::test_denied_requests_count_as_failures`
