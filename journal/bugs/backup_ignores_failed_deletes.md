# `backup` succeeds although it has failed to delete erased bytes from the copy

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `gc --erase`, the store fails one key of the run's batch delete. The run exits with 0, and the erased blob stays in the copy until another run.
- **Cause:** `ObjectCopier::delete_obsolete_objects` neither retries nor reports `failed_keys`.
- **Fix:** It retries those keys for two minutes, and then fails with an error that says that the copy is
  updated.
- **Cost:** A copy whose store refuses a delete makes every run fail, after publishing.
- **Test:**
  `tests/system/regressions/maintenance/test_backup_updates.py::test_successful_backup_has_no_erased_blob`
