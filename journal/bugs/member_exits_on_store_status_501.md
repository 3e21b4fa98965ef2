# A store outage with status 501 or 405 makes members exit

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** Reads get the permanent error `unsupported`, and the member exits after its lease lapses.
- **Cause:** `classify_status` maps both statuses to the code that also means a newer format.
- **Fix:** The S3 store reports both as an outage, except for CopyObject, the bucket's settings, and the
  requests of probes and `check-store`, which set `reports_unsupported`.
- **Cost:** A store that stops implementing an operation after `init` is retried until the timeout.
- **Test:**
  `tests/system/regressions/server/test_store_failure_reports.py::test_outage_with_any_status_gives_a_transient_error`
