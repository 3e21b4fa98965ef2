# `backup` succeeds although it has failed to delete erased bytes from the copy

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `gc --erase`, the store fails one key of the run's batch delete. The run exits with 0, and the erased blob stays in the copy until another run.
- **Cause:** `ObjectCopier::delete_obsolete_objects` neither retries nor reports `failed_keys`.
- **Fix:** not attempted. Retry those keys, and fail if any remains.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_backup_updates.py::test_successful_backup_has_no_erased_blob`
