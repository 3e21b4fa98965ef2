# After a store outage longer than the retention, the schedule deletes every earlier snapshot

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** All were deleted within a second of the recovery.
- **Cause:** `SnapshotScheduler` sets its start time once per process.
- **Fix:** It is set again whenever the schedule has not completed a check for one interval.
- **Cost:** For one retention period after such an interruption, expired snapshots leave one at a time.
- **Test:**
  `tests/system/regressions/server/test_store_failure_reports.py::test_outage_longer_than_the_retention_keeps_earlier_snapshots`
