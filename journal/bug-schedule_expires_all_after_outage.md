# After a store outage longer than the retention, the schedule deletes every earlier snapshot

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** All were deleted within a second of the recovery.
- **Cause:** `SnapshotScheduler` sets its start time once per process.
- **Fix:** not attempted. Reset it after every interruption.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_store_failure_reports.py::test_outage_longer_than_the_retention_keeps_earlier_snapshots`
