# `backup` undoes a `promote` that was made in the copy

Severity: wrong answer. Status: fixed.

- **Found by:** a lead of an independent, model-run test of the operator's tools.
- **Symptom:** The run exited with 0, and replaced the heads that had the acknowledged handover.
- **Cause:** `check_summary` looked only for changes of refs.
- **Fix:** It also refuses a handover that the copy has recorded after the published run.
- **Cost:** An automatic failover in a copy ends its updates too.
- **Test:** `tests/system/regressions/maintenance/test_updates_of_read_backups.py::test_backup_does_not_undo_a_promotion`
