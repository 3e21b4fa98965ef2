# A store outage with status 501 or 405 makes members exit

Severity: crash. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** Reads get the permanent error `unsupported`, and the member exits after its lease lapses.
- **Cause:** `classify_status` maps both statuses to the code that also means a newer format.
- **Fix:** not attempted. Make them transient, except for probes, bucket settings and CopyObject.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_store_failure_reports.py::test_outage_with_any_status_gives_a_transient_error`
