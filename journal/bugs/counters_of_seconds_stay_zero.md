# `blobpool_mount_call_seconds_total` and `blobpool_mount_journal_seconds_total` are always 0

Severity: other. Status: fixed.

- **Found by:** a model-run trace of sustained inserts.
- **Symptom:** Both counters stay 0 while calls wait for seconds.
- **Cause:** A sample that is a duration set only the value of a gauge.
- **Fix:** It sets that of a counter too, as every other sample does.
- **Test:** `tests/system/test_operation.py::test_counters_of_seconds_advance`
